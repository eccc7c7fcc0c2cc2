package main

import (
	"cmp"
	"os"
	"path/filepath"

	"lanternfall.example/tallow/internal/sys/host"
	"lanternfall.example/tallow/internal/sys/marks"
)

// hostFlags say where a process reads which machine, and which boot of it, it runs on, and where it leaves its mark on it.
type hostFlags struct {
	BootIDFile     localPath `name:"boot-id-file" group:"Machine" default:"/proc/sys/kernel/random/boot_id" placeholder:"FILE" help:"File whose text changes at each boot of the machine, and only then."`
	HardwareIDFile localPath `name:"hardware-id-file" group:"Machine" default:"/sys/class/dmi/id/product_uuid" placeholder:"FILE" help:"File whose text names the machine, and differs on a copy of its disks."`
	MarksInMemory  localPath `group:"Machine" default:"/dev/shm" placeholder:"DIR" help:"Directory in memory that outlasts the process. A mark there shows if --dir is put back from an older copy."`
	MarksOnDisk    localPath `group:"Machine" placeholder:"DIR" help:"Directory for a copy of that mark, best on another disk than --dir. Default: the unit's cache directory under systemd, or else /var/tmp."`
	MarksApart     bool      `hidden:"" typed:"" help:"Take a copy of --dir at another path for part of another cluster, as tallow dev does."`
}

func (f hostFlags) identity() host.Identity {
	files := host.Files{Boot: string(f.BootIDFile), Hardware: string(f.HardwareIDFile)}
	// The systemd units pass on a copy of the file that only root may read. They name it in no flag, so that they also start release 0.2.
	if credentials := os.Getenv("CREDENTIALS_DIRECTORY"); credentials != "" && files.Read().Hardware == "" {
		files.Hardware = filepath.Join(credentials, "hardware-id")
	}
	return files.Read()
}

func (f hostFlags) marks() marks.Places {
	return marks.Places{Memory: string(f.MarksInMemory), Disk: cmp.Or(string(f.MarksOnDisk), os.Getenv("CACHE_DIRECTORY"), "/var/tmp"), Apart: f.MarksApart}
}
