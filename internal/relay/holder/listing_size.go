package holder

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// maxListedBytes of groups fill, in base64, the largest response that a client reads.
const maxListedBytes = api.MaxBodySize * 3 / 4

// EstimateGroupBytes returns about how many bytes of groups List would load for owner.
func (s *Service) EstimateGroupBytes(ctx context.Context, owner address.Address) (byteCount int64, err error) {
	err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		uploads, err := listUploads(reader, owner, 0, s.readIndexes(reader))
		for _, u := range uploads {
			for _, entry := range u.groups {
				if len(entry.destinations) > 0 && err == nil {
					var size int64
					size, err = reader.GetBlobSize(entry.blob)
					byteCount += size
				}
			}
		}
		return err
	})
	return min(byteCount, api.MaxBodySize), err
}
