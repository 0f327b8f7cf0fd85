package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"example.org/vostok/internal/textfile"
	"github.com/pelletier/go-toml/v2"
)

const maxFileSize = 1 << 20

// Load reads and validates the scenario file at path.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes a scenario, fills in the defaults and validates it. An
// unknown key is an error.
func Parse(data []byte) (*Scenario, error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("file is larger than %d bytes", maxFileSize)
	}
	scenario := &Scenario{
		TimeScale:     1,
		SettleTimeout: Duration{30 * time.Minute},
		Relays:        Relays{ZipfExponent: 1},
		Movers:        Movers{OnlineShare: 1},
		Audit:         Audit{ApplyShare: 1},
		Network:       Network{UsersPerAddress: 100},
	}
	decoder := toml.NewDecoder(bytes.NewReader(textfile.Decode(data)))
	if err := decoder.DisallowUnknownFields().Decode(scenario); err != nil {
		return nil, describeDecodeError(err)
	}
	scenario.applyDefaults()
	if err := scenario.validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// Encode returns a document that Parse decodes to an equal scenario.
func (s *Scenario) Encode() ([]byte, error) {
	return toml.Marshal(s)
}

func (s *Scenario) applyDefaults() {
	s.applyFaultDefaults()
	if len(s.Accounts.AddressWeights) == 0 {
		s.Accounts.AddressWeights = []float64{1}
	}
	if len(s.Accounts.DeviceWeights) == 0 {
		s.Accounts.DeviceWeights = []float64{1}
	}
	if s.Contacts.CommunitySize == 0 {
		s.Contacts.CommunitySize = min(s.Accounts.Count, 1000)
	}
	for index := range s.Waves {
		wave := &s.Waves[index]
		wave.Share, wave.Curve = cmp.Or(wave.Share, 1), cmp.Or(wave.Curve, CurveUniform)
		if len(wave.Bursts) == 0 {
			wave.Bursts = []Burst{{Steps: []Step{{Action: ActionMove}}}}
		}
		for burstIndex := range wave.Bursts {
			burst := &wave.Bursts[burstIndex]
			burst.Weight = cmp.Or(burst.Weight, 1)
			for stepIndex, step := range burst.Steps {
				burst.Steps[stepIndex].Device = cmp.Or(step.Device, DeviceSame)
			}
		}
	}
}

// describeDecodeError adds the line and the key, which the decoder's own
// messages omit.
func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(first.Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := malformed.Position()
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}
