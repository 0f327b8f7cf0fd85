package relay

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/relay/store"
)

const adminAcceptDamagePath = "/v1/damage/accept"

// getDisk returns this node's copy of the store.
func (s *Server) getDisk() *store.Disk {
	if node := s.node.Load(); node != nil {
		return node.GetDisk()
	}
	s.servicesMutex.RLock()
	defer s.servicesMutex.RUnlock()
	return s.store.GetDisk()
}

// ListDamage describes the stored data that this node has lost or cannot read, and
// what the operator can do about it. It is empty for an intact node.
func (s *Server) ListDamage(ctx context.Context) (problems []string) {
	damage, isReplicated := s.getDisk().GetDamage(), s.node.Load() != nil
	switch {
	case damage == store.Damage{}:
	case isReplicated:
		problems = append(problems, damage.String()+"; this node is copying intact data from the others")
	case damage.Rows != "":
		problems = append(problems, damage.String()+"; restart the relay, and if that does not help, restore a backup")
	default:
		problems = append(problems, damage.String()+"; restore a backup, or give them up with `vostok relay accept-damage`")
	}
	// A failure shows as damaged rows, or means that the leader reports the loss.
	_ = s.useServices(func(*services) error {
		return s.store.ViewLocal(ctx, func(reader store.Reader) error {
			loss, err := store.GetLoss(reader)
			if loss != "" {
				problems = append(problems, loss+"; accounts may be among them, so sign-ups are closed until `vostok relay accept-damage`")
			}
			return err
		})
	})
	return problems
}

// AcceptedDamage is what AcceptDamage has given up.
type AcceptedDamage struct {
	// BlobCount counts messages, and parts of large ones.
	BlobCount int `json:"blob_count"`
	// Loss describes the confirmed writes that were lost, or is empty.
	Loss string `json:"loss"`
	// Witnesses are the silent ones, which the relay no longer asks for what it has lost.
	Witnesses []string `json:"witnesses,omitempty"`
}

// AcceptDamage gives up what ListDamage names, so that the relay is healthy, can be
// backed up and takes sign-ups again. Damaged rows cannot be given up. On three nodes,
// a message that another node may have intact needs [AcceptLoss]. That also gives up the copies on silent witnesses.
func (s *Server) AcceptDamage(ctx context.Context, options ...NodeOption) (accepted AcceptedDamage, err error) {
	disk := s.getDisk()
	if rows := disk.GetDamage().Rows; rows != "" {
		return accepted, errors.New("damaged rows cannot be given up, since any account may be among them; restore a backup: " + rows)
	}
	damaged := disk.ListDamagedBlobs()
	if node := s.node.Load(); node != nil {
		if damaged, err = node.Repair(ctx, selectLossPolicy(options)); err != nil {
			return accepted, err
		}
	}
	if accepted.BlobCount, err = disk.AbandonBlobs(damaged); err != nil {
		return accepted, err
	}
	err = s.useServices(func(set *services) (err error) {
		if slices.Contains(options, AcceptLoss) {
			if accepted.Witnesses, err = set.copies.AbandonSilentSources(ctx); err != nil {
				return err
			}
		}
		err = s.store.Update(ctx, func(tx *store.Tx) (err error) {
			accepted.Loss, err = store.GetLoss(tx)
			tx.AcceptLoss()
			return err
		})
		if err != nil {
			return err
		}
		return s.store.BeginEpoch(ctx)
	})
	if errors.Is(err, ErrNotLeader) {
		err = nil // The leader's own call accepts a loss.
	}
	return accepted, err
}

// AcceptDamage is Server.AcceptDamage for the relay that runs in directory.
func AcceptDamage(ctx context.Context, directory string, options ...NodeOption) (AcceptedDamage, error) {
	return postAdmin[AcceptedDamage](ctx, directory, adminAcceptDamagePath, continueRequest{options})
}
