package population

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"example.org/vostok/internal/sim/scenario"
)

// maxRejections is the number of consecutive duplicate edges after which a
// slot stays below its degree. Only a nearly complete graph reaches it.
const maxRejections = 200

// graph is the contact graph, stored in memory that does not depend on the
// number of users. It is the lift of a random multigraph over the cyclic group
// of the communities (a voltage graph).
//
// Users form a matrix: user = row*slotCount + slot. The multigraph has one
// vertex per slot, and its edge (a, b, offset) stands for an edge between
// (row, a) and (row+offset, b) in every row. Contacts are therefore mutual by
// construction, and listing them costs one addition each.
type graph struct {
	rowCount int
	// edges holds the sorted adjacency list of each slot.
	edges [][]edge
}

type edge struct{ slot, rowOffset int32 }

func compareEdges(a, b edge) int {
	return cmp.Or(cmp.Compare(a.slot, b.slot), cmp.Compare(a.rowOffset, b.rowOffset))
}

type graphBuilder struct {
	graph
	random *rand.Rand
	// rotations holds, for each slot, the row of the member of community 0.
	// Slots with rotation 0 are in one row, and so mostly on one relay.
	rotations []int
	used      map[[3]int32]struct{}
}

func newGraph(settings scenario.Contacts, accountCount int, random *rand.Rand) graph {
	slotCount := settings.CommunitySize
	builder := graphBuilder{
		graph:     graph{rowCount: accountCount / slotCount, edges: make([][]edge, slotCount)},
		random:    random,
		rotations: make([]int, slotCount),
		used:      make(map[[3]int32]struct{}, int(settings.Mean)*slotCount/2),
	}
	degrees := computeDegrees(settings, accountCount)
	random.Shuffle(slotCount, func(a, b int) { degrees[a], degrees[b] = degrees[b], degrees[a] })

	communityDegrees := make([]int, slotCount)
	for slot, degree := range degrees {
		if random.Float64() >= settings.SameRelayShare {
			builder.rotations[slot] = random.IntN(builder.rowCount)
		}
		communityDegrees[slot] = min(int(math.Round(settings.CommunityShare*float64(degree))), slotCount/2)
	}
	builder.addEdges(communityDegrees, func(a, b int) int {
		return (builder.rotations[b] - builder.rotations[a] + builder.rowCount) % builder.rowCount
	})
	builder.addEdges(degrees, func(_, _ int) int { return random.IntN(builder.rowCount) })
	for _, edges := range builder.edges {
		slices.SortFunc(edges, compareEdges)
	}
	return builder.graph
}

// computeDegrees returns the contact count of each slot: the heavy users, then
// evenly spaced log-normal quantiles, scaled to give the requested mean.
func computeDegrees(settings scenario.Contacts, accountCount int) []int {
	heavySlotCount := int(math.Round(settings.HeavyShare * float64(settings.CommunitySize)))
	degrees := make([]int, settings.CommunitySize)
	for slot := range heavySlotCount {
		degrees[slot] = settings.HeavyCount
	}
	highestDegree := accountCount - 1
	if settings.HeavyCount > 0 {
		highestDegree = settings.HeavyCount
	}
	weights := make([]float64, len(degrees)-heavySlotCount)
	var remainingWeight float64
	for index := range weights {
		weights[index] = getLogNormalQuantile(1-(float64(index)+0.5)/float64(len(weights)), settings.Sigma)
		remainingWeight += weights[index]
	}
	// The weights descend, so what the cap removes goes to the later slots.
	remainingDegree := settings.Mean*float64(len(degrees)) - float64(heavySlotCount*settings.HeavyCount)
	for index, weight := range weights {
		degree := min(max(int(math.Round(remainingDegree*weight/remainingWeight)), 1), highestDegree)
		degrees[heavySlotCount+index] = degree
		remainingDegree -= float64(degree)
		remainingWeight -= weight
	}
	return degrees
}

// addEdges adds random edges until each slot has its degree. The slots with
// the highest degrees choose first, while distinct partners are plentiful.
func (b *graphBuilder) addEdges(degrees []int, pickOffset func(from, to int) int) {
	// openEnds holds each slot once for each edge that it lacks.
	var openEnds, order []int
	for slot, degree := range degrees {
		order = append(order, slot)
		openEnds = append(openEnds, slices.Repeat([]int{slot}, max(degree-len(b.edges[slot]), 0))...)
	}
	slices.SortStableFunc(order, func(first, second int) int { return degrees[second] - degrees[first] })
	hasChosen := make([]bool, len(degrees))
	for _, slot := range order {
		hasChosen[slot] = true
		for rejections := 0; len(b.edges[slot]) < degrees[slot] && len(openEnds) > 0 && rejections < maxRejections; {
			index := b.random.IntN(len(openEnds))
			if partner := openEnds[index]; !hasChosen[partner] && !b.addEdge(slot, partner, pickOffset(slot, partner)) {
				rejections++
				continue
			}
			rejections = 0
			openEnds[index] = openEnds[len(openEnds)-1]
			openEnds = openEnds[:len(openEnds)-1]
		}
	}
}

// addEdge reports false if the edge exists.
func (b *graphBuilder) addEdge(from, to, offset int) bool {
	inverse := (b.rowCount - offset) % b.rowCount
	key := [3]int32{int32(from), int32(to), int32(offset)}
	if from > to {
		key = [3]int32{int32(to), int32(from), int32(inverse)}
	}
	if _, exists := b.used[key]; exists {
		return false
	}
	b.used[key] = struct{}{}
	b.edges[from] = append(b.edges[from], edge{slot: int32(to), rowOffset: int32(offset)})
	b.edges[to] = append(b.edges[to], edge{slot: int32(from), rowOffset: int32(inverse)})
	return true
}

func (g graph) getDegree(user int) int {
	return len(g.edges[user%len(g.edges)])
}

func (g graph) listNeighbors(user int) []int {
	slotCount := len(g.edges)
	row, edges := user/slotCount, g.edges[user%slotCount]
	neighbors := make([]int, len(edges))
	for index, edge := range edges {
		neighbors[index] = (row+int(edge.rowOffset))%g.rowCount*slotCount + int(edge.slot)
	}
	return neighbors
}

func (g graph) hasEdge(from, to int) bool {
	slotCount := len(g.edges)
	rowOffset := (to/slotCount - from/slotCount + g.rowCount) % g.rowCount
	_, found := slices.BinarySearchFunc(g.edges[from%slotCount], edge{int32(to % slotCount), int32(rowOffset)}, compareEdges)
	return found
}
