package population

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
)

// purpose separates the random streams of one seed. Append new values only:
// a changed value changes the population of every scenario.
type purpose uint64

const (
	purposeGraph purpose = iota + 1
	purposeIdentity
	purposePassword
	purposeOnline
	purposeAddressCount
	purposeAddressRelay
	purposeLastSeen
	purposeStale
	purposeBlocked
	purposeWave
	purposeChatRate
	purposeChatTimes
	purposeLateWriter
	purposeLateRecipient
	purposeAudit
	purposeDeviceCount
	purposeReturn
	purposeHub
	purposeChatDevice
	purposeMoverPair
	purposeRecordRelay
	purposeChatFile
	purposeFormerAddress
	purposeMoverOnline
	purposeSuggestedRelays
)

// source yields random values that depend only on the seed and the arguments.
type source struct{ seed uint64 }

// MixBits is the output function of SplitMix64.
func MixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (s source) drawBits(stream purpose, first, second int) uint64 {
	return MixBits(MixBits(MixBits(MixBits(s.seed)^uint64(stream))^uint64(first)) ^ uint64(second))
}

// drawUniform returns a value in the open interval (0, 1).
func (s source) drawUniform(stream purpose, first, second int) float64 {
	return (float64(s.drawBits(stream, first, second)>>12) + 0.5) / (1 << 52)
}

func (s source) newGenerator(stream purpose, first, second int) *rand.Rand {
	bits := s.drawBits(stream, first, second)
	return rand.New(rand.NewPCG(bits, MixBits(bits)))
}

func (s source) deriveKey(stream purpose, first, second int) [32]byte {
	var input []byte
	for _, word := range []uint64{s.seed, uint64(stream), uint64(first), uint64(second)} {
		input = binary.BigEndian.AppendUint64(input, word)
	}
	return sha256.Sum256(input)
}

// getLogNormalQuantile is the quantile function of the log-normal
// distribution with mean 1.
func getLogNormalQuantile(probability, sigma float64) float64 {
	return math.Exp(sigma*math.Sqrt2*math.Erfinv(2*probability-1) - sigma*sigma/2)
}

// pickWeighted maps uniform, in [0, 1), to an index with a probability
// proportional to its weight.
func pickWeighted(weights []float64, uniform float64) int {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	remaining := uniform * total
	for index, weight := range weights {
		if remaining -= weight; remaining < 0 {
			return index
		}
	}
	return len(weights) - 1
}
