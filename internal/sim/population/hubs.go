package population

import "slices"

// computeHubs spreads the hubs evenly over the users, and so over the relays.
func computeHubs(hubCount, userCount int) []int {
	hubs := make([]int, hubCount)
	for index := range hubs {
		hubs[index] = (2*index + 1) * userCount / (2 * hubCount)
	}
	return hubs
}

func (p *Population) isHub(user int) bool {
	_, found := slices.BinarySearch(p.hubs, user)
	return found
}

// hasHubEdge reports whether two users are contacts because one is a hub.
func (p *Population) hasHubEdge(first, second int) bool {
	return first != second && (p.isHub(first) || p.isHub(second)) &&
		p.source.drawUniform(purposeHub, min(first, second), max(first, second)) < p.scenario.Hubs.ListedByShare
}

// appendHubContacts appends the contacts of user that the graph lacks.
func (p *Population) appendHubContacts(contacts []int, user int) []int {
	appendIfLinked := func(other int) {
		if p.hasHubEdge(user, other) && !p.graph.hasEdge(user, other) {
			contacts = append(contacts, other)
		}
	}
	if p.isHub(user) {
		for other := range p.GetUserCount() {
			appendIfLinked(other)
		}
		return contacts
	}
	for _, hub := range p.hubs {
		appendIfLinked(hub)
	}
	return contacts
}
