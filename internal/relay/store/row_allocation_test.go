package store

import "testing"

func TestDecodingARowAllocatesNothing(t *testing.T) {
	value := NewEncoder(1).PutUint(7).Bytes()
	if allocationCount := testing.AllocsPerRun(100, func() {
		if row := NewDecoder(value, 1); row.ReadUint() != 7 || row.Finish() != nil {
			t.Error("the row has another value than 7")
		}
	}); allocationCount > 0 {
		t.Errorf("decoding has made %v allocations, expected none", allocationCount)
	}
}
