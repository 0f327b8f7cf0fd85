package account

import "cmp"

// RelayPin identifies the relay on which the account has or had an address.
type RelayPin struct {
	// Pin is the result of api.Info.ComputeIdentityPin.
	Pin string `json:"pin"`
	// SignUpTime is that of the sign-up whose answer had the key, or 0 if a device has read the key later.
	SignUpTime Timestamp `json:"sign_up_time,omitempty"`
}

// PinRelay stores pin for domain, and reports whether that changed the state. Only a sign-up replaces a pin.
func (s *State) PinRelay(domain string, pin RelayPin) bool {
	known, found := s.RelayPins[domain]
	if pin.Pin == "" || found && pin.SignUpTime == 0 {
		return false
	}
	if found {
		pin.SignUpTime = max(pin.SignUpTime, known.SignUpTime+1)
	}
	return s.mergeRelayPins(map[string]RelayPin{domain: pin})
}

func (s *State) mergeRelayPins(other map[string]RelayPin) (hasChanged bool) {
	for domain, pin := range other {
		if known := s.RelayPins[domain]; cmp.Or(cmp.Compare(pin.SignUpTime, known.SignUpTime), cmp.Compare(pin.Pin, known.Pin)) > 0 {
			if s.RelayPins == nil {
				s.RelayPins = map[string]RelayPin{}
			}
			s.RelayPins[domain], hasChanged = pin, true
		}
	}
	return hasChanged
}
