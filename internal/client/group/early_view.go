package group

// EarlyView is the stored form of a View that may have overtaken its sender's addition.
type EarlyView struct {
	View          View `json:"view"`
	HasTimestamps bool `json:"has_timestamps"`
}

// NewEarlyView returns the stored form of view.
func NewEarlyView(view *View) EarlyView { return EarlyView{*view, view.hasTimestamps} }

// GetValidView returns nil unless the sender is a member of g, and had seen the addition that made them one.
func (e EarlyView) GetValidView(g *Group) *View {
	view := e.View
	if claimed := view.FindMember(view.Sender); claimed == nil || !g.HasMember(view.Sender) || claimed.ChangedAt < g.FindMember(view.Sender).ChangedAt {
		return nil
	}
	view.hasTimestamps = e.HasTimestamps
	return &view
}
