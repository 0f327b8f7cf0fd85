package types

// Group is a group chat. Every member can change its name and its members.
type Group struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Members includes the user, unless the user has left or was removed.
	Members []Fingerprint `json:"members"`
}
