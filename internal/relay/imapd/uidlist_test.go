package imapd

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestUIDListAgreesWithASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var list uidList
		var model []uint32
		for nextUID := uint32(1); nextUID < 200; {
			count := rapid.IntRange(0, 9).Draw(t, "count")
			list.appendRun(nextUID, count)
			for range count {
				model, nextUID = append(model, nextUID), nextUID+1
			}
			nextUID += rapid.Uint32Range(1, 9).Draw(t, "gap") / 3 * 3
			set := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) numberRange {
				first := rapid.Uint32Range(1, 220).Draw(t, "first")
				return numberRange{first + rapid.Uint32Range(0, 4).Draw(t, "length"), first}
			}), 0, 4).Draw(t, "set")
			list.remove(list.resolveSet(set, true))
			model = slices.DeleteFunc(model, func(uid uint32) bool {
				return slices.ContainsFunc(set, func(uids numberRange) bool { return uids.last <= uid && uid <= uids.first })
			})
			if nextUID++; list.length != len(model) {
				t.Fatalf("length is %d, expected %d", list.length, len(model))
			}
			for index, uid := range model {
				if list.getUID(index) != uid || list.countThrough(uid) != index+1 || list.countThrough(uid-1) != index {
					t.Fatalf("list %+v differs from %v at index %d", list, model, index)
				}
			}
		}
	})
}
