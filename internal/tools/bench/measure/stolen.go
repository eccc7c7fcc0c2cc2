package measure

import "github.com/prometheus/procfs"

// machineTime totals all of a machine's processors, in seconds. It is zero where there is no /proc.
type machineTime struct{ stolen, all float64 }

func readMachineTime() machineTime {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return machineTime{}
	}
	stat, _ := proc.Stat() // zero if it fails
	t := stat.CPUTotal
	return machineTime{t.Steal, t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal}
}

// stolenSince is the share of the time in which the host ran something else although a processor had work.
func (t machineTime) stolenSince(before machineTime) float64 {
	if t.all <= before.all {
		return 0
	}
	return (t.stolen - before.stolen) / (t.all - before.all)
}
