package mailbox

import "example.org/vostok/internal/format/drainorder"

// isDrainOrder reports whether the only recipient of the current message has signed a drain order
// in it. The field alone says nothing, since anybody who has a copy of a mail can add one.
func (d *delivery) isDrainOrder() (bool, error) {
	if d.isSliced() || len(d.message.Recipients) != 1 {
		return false, nil
	}
	order, found := drainorder.Parse(d.message.Data)
	if !found || order.Address != d.message.Recipients[0] {
		return false, nil
	}
	holder, _, err := d.accounts.Get(d.tx, order.Address)
	return err == nil && order.Verify(holder.GetDrainOrderKey()), err
}
