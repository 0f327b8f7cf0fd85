package profile

import "hash/crc32"

// GetJitter returns a number in [0, 1) that is constant for a device, and differs between devices.
func (c *Profile) GetJitter() float64 {
	return float64(crc32.ChecksumIEEE([]byte(c.GetDeviceID()))) / (1 << 32)
}
