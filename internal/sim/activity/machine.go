package activity

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const sectorsPerKilobyte = 2

// readMachineTotals returns the consumption since boot. It omits what the system does not report.
func readMachineTotals() map[Resource]int64 {
	totals := map[Resource]int64{}
	processes, err := procfs.NewDefaultFS()
	if err != nil {
		return totals
	}
	if statistics, err := processes.Stat(); err == nil {
		cpu := statistics.CPUTotal
		for resource, seconds := range map[Resource]float64{
			User: cpu.User + cpu.Nice, Kernel: cpu.System, Network: cpu.IRQ + cpu.SoftIRQ, DiskWait: cpu.Iowait, Stolen: cpu.Steal, Idle: cpu.Idle,
		} {
			totals[resource] = int64(100 * seconds)
		}
	}
	// Maxima count nothing twice that passes a tunnel or a partition.
	interfaces, _ := processes.NetDev()
	for name, counters := range interfaces {
		if name != "lo" {
			totals[SentKilobytes] = max(totals[SentKilobytes], int64(counters.TxBytes>>10))
		}
	}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			totals[DiskBusy] = max(totals[DiskBusy], int64(disk.IOsTotalTicks/10))
			totals[WrittenKilobytes] = max(totals[WrittenKilobytes], int64(disk.WriteSectors/sectorsPerKilobyte))
		}
	}
	return totals
}
