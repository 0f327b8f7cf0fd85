package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Item identifies a message, or one state of a contact or a group, among the devices
// of one user.
type Item uint64

const itemSize = 8

// NewItem returns the item with the given fields.
func NewItem(fields ...any) Item {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", fmt.Sprintln(fields...)))
	return Item(binary.BigEndian.Uint64(digest[:]))
}

// Inventory is the set of items that a device has, sorted.
type Inventory []Item

// NewInventory takes ownership of items.
func NewInventory(items []Item) Inventory {
	slices.Sort(items)
	return slices.Compact(items)
}

// ParseInventory is the inverse of Inventory.Encode.
func ParseInventory(encoded []byte) (Inventory, error) {
	if len(encoded)%itemSize != 0 {
		return nil, fmt.Errorf("inventory has %d bytes, expected a multiple of %d", len(encoded), itemSize)
	}
	items := make([]Item, 0, len(encoded)/itemSize)
	for field := range slices.Chunk(encoded, itemSize) {
		items = append(items, Item(binary.BigEndian.Uint64(field)))
	}
	return NewInventory(items), nil
}

// Encode returns eight bytes per item.
func (inventory Inventory) Encode() []byte {
	encoded := make([]byte, 0, len(inventory)*itemSize)
	for _, item := range inventory {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(item))
	}
	return encoded
}

// ComputeDigest returns a value that is equal for equal inventories.
func (inventory Inventory) ComputeDigest() []byte {
	digest := sha256.Sum256(inventory.Encode())
	return digest[:]
}

// Contains reports whether the inventory has item.
func (inventory Inventory) Contains(item Item) bool {
	_, found := slices.BinarySearch(inventory, item)
	return found
}

// Includes reports whether the inventory has every item of other.
func (inventory Inventory) Includes(other Inventory) bool {
	return !slices.ContainsFunc(other, func(item Item) bool { return !inventory.Contains(item) })
}
