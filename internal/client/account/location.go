package account

// Location is a digest of the machine and the directory of a profile. It tells copies of a profile
// apart, which are equal byte for byte. The empty value is unknown.
type Location string

// AmbiguousLocation is the merge of two different locations.
const AmbiguousLocation Location = "ambiguous"

// Matches reports whether l and other are the same known location.
func (l Location) Matches(other Location) bool {
	return l == other && l != "" && l != AmbiguousLocation
}

func (l Location) merge(other Location) Location {
	switch {
	case l == "" || l == other:
		return other
	case other == "":
		return l
	}
	return AmbiguousLocation
}

// Split describes, in the entry of a successor, the copy that went on using the predecessor's ID.
type Split struct {
	// Location is empty unless that copy has linked itself again.
	Location Location `json:"location,omitempty"`
	// IsRemoved is true if a device that knew of the split has removed that copy.
	IsRemoved bool `json:"is_removed,omitempty"`
}
