package holder

import "example.org/vostok/internal/slicepool"

var (
	destinationPool slicepool.Pool[destination]
	recipientPool   slicepool.Pool[recipient]
	blobPool        slicepool.Pool[byte]
)

// groupArrays has the arrays of decoded groups, which are 22 kB for 400 recipients. Each request and each
// round decodes them anew, and recycles them at its end. Those that it does not recycle are garbage.
type groupArrays struct {
	destinations [][]destination
	recipients   [][]recipient
}

func (a *groupArrays) allocateDestinations(capacity int) []destination {
	array := destinationPool.Get(capacity)
	a.destinations = append(a.destinations, array[:capacity])
	return array
}

func (a *groupArrays) allocateRecipients(capacity int) []recipient {
	array := recipientPool.Get(capacity)
	a.recipients = append(a.recipients, array)
	return array
}

// recycle requires that no group which refers to the arrays is used again.
func (a *groupArrays) recycle() {
	for _, array := range a.destinations {
		clear(array)
		destinationPool.Put(array)
	}
	for _, array := range a.recipients {
		recipientPool.Put(array)
	}
	*a = groupArrays{}
}

// recycleUploads ends the use of uploads.
func recycleUploads(uploads ...*upload) {
	for _, u := range uploads {
		u.groups = nil
		u.arrays.recycle()
	}
}
