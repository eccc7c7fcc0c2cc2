package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/data/diskspace"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/storefiles"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/wal"
)

// An error while the node runs proves nothing, and the same one may strike all of a partition's replicas. So the node
// only notes its suspicion and starts again. A start reads the files, and gives up no more than what fails there twice.

// ErrDamaged means that the node's data is in doubt. The next start checks it.
var ErrDamaged = errors.New("the data folder may be damaged, and will be checked")

var errGap = errors.New("the log starts after the store ends")

// A file that cannot be read may come back. It is given up after leastPatience if the
// node's partitions serve without it, and after mostPatience whatever they do.
const (
	leastPatience = 10 * time.Second
	mostPatience  = 10 * time.Minute
	rereadPause   = time.Second
)

// suspicion is what node.json remembers of errors.
type suspicion struct {
	// Suspect has the next start read every file.
	Suspect bool `json:"damaged,omitempty"`
	// Complaint is the last error that spoke of corruption. Repeated says that it has come twice, so that it
	// stands even if every file is as it was written: the damage may be older than the store's inventory.
	Complaint string `json:"complaint,omitempty"`
	Repeated  bool   `json:"repeated,omitempty"`
}

func isDamage(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, records.ErrCorrupt) || errors.Is(err, errGap)
}

// explain turns the error that ends a run into ErrDamaged or ErrPanicked, if another start can do something about it.
func (f *folder) explain(err error) error {
	if panicked, ok := errors.AsType[*records.UpkeepPanic](err); ok {
		return f.noteHalted(panicked)
	}
	var complaint string
	switch {
	case errors.Is(err, errNotMended):
		return err
	case errors.Is(err, records.ErrCorrupt):
		complaint = fmt.Sprintf("%.500s", err)
	case !isDamage(err) && !f.isUnreadable(err):
		return err
	}
	if failure := errors.Join(diskspace.ReleaseBallast(vfs.Default, f.path(storeDir)), f.suspect(complaint)); failure != nil {
		return errors.Join(err, failure)
	}
	return errors.Join(ErrDamaged, err)
}

func (f *folder) suspect(complaint string) error {
	f.Suspect = true
	if complaint != "" {
		f.Complaint, f.Repeated = complaint, complaint == f.Complaint
	}
	return f.save()
}

func (f *folder) clearSuspicion() error {
	if !f.Suspect {
		return nil
	}
	f.Suspect = false
	return f.save()
}

// isUnreadable reports whether an error names a file that the disk cannot read back, although it takes writes.
// A disk that fails altogether may come back with its data, which must then be used.
func (f *folder) isUnreadable(err error) bool {
	var failed *fs.PathError
	if !errors.As(err, &failed) || failed.Op == "sync" || !storefiles.IsReadFault(failed) {
		return false
	}
	err = f.save()
	return err == nil && storefiles.IsReadFault(readThrough(failed.Path))
}

func readThrough(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
	return errors.Join(err, file.Close())
}

var errNotMended = errors.New("cannot replace the damaged data")

// openOrMend opens a part of the folder. While that proves to be damaged it tries the remedies, mildest first.
func (n *Node) openOrMend(ctx context.Context, open func() error, remedies ...func() error) error {
	proven, err := n.openOrProveDamage(ctx, open)
	for _, remedy := range remedies {
		if !proven {
			return err
		}
		n.logger.Error("the data folder is damaged", "error", err)
		if err = remedy(); err == nil {
			err = open()
		}
		proven = isDamage(err) || n.folder.isUnreadable(err)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotMended, err)
	}
	return nil
}

func (n *Node) openOrProveDamage(ctx context.Context, open func() error) (proven bool, err error) {
	if err = open(); isDamage(err) {
		err = open()
	}
	for began := time.Now(); n.folder.isUnreadable(err); err = open() {
		if waited := time.Since(began); waited >= mostPatience || waited >= leastPatience && n.othersServe(ctx) {
			return true, err
		}
		n.logger.Warn("waiting until a file can be read, or other nodes serve all that it may hold; delete it to give it up now", "error", err)
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(rereadPause):
		}
	}
	return isDamage(err), err
}

// othersServe asks the controllers whether every partition has an in-sync set that is running, and leaves this node out.
func (n *Node) othersServe(ctx context.Context) bool {
	m, _ := n.askControllers(ctx)
	return m != nil && servesWithout(m, m.NodeNamed(n.config.Name))
}

// askControllers returns the map of this folder's cluster and the view that it came in, or nil if no leader answers.
func (n *Node) askControllers(ctx context.Context) (*clustermap.Map, *controller.View) {
	for _, address := range n.knownControllers() {
		if view, err := n.askForView(ctx, address); err == nil {
			if m, err := new(clustermap.Map).Apply(view.Map); err == nil && m.Cluster == n.folder.Cluster {
				return m, view
			}
		}
	}
	return nil, nil
}

func servesWithout(m *clustermap.Map, self *clustermap.Node) bool {
	return self == nil || !slices.ContainsFunc(m.Partitions, func(p *clustermap.Partition) bool {
		_, held := p.Replica(self.ID)
		return held && (p.Phase.FailsOver() || slices.ContainsFunc(p.InSync, func(member clustermap.Member) bool {
			return member.Node == self.ID || !m.Current(member) || m.Node(member.Node).Down
		}))
	})
}

func (n *Node) askForView(ctx context.Context, address string) (*controller.View, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	link, err := controller.DialAdmin(ctx, address, n.config.Credentials)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	reply, err := link.Ask(ctx, &controller.AdminRequest{})
	if err != nil {
		return nil, err
	}
	if reply.View == nil || reply.View.Map == nil {
		return nil, errors.New("it does not lead")
	}
	return reply.View, nil
}

func (n *Node) replaceLog() error {
	n.logger.Error("setting the log aside; the node counts as empty until its peers have caught it up")
	return n.folder.startNewLog()
}

func (n *Node) replaceBoth() error {
	n.logger.Error("setting the log and the store aside; the node counts as empty until its peers have refilled it")
	if err := errors.Join(n.log.Close(), n.folder.startAfresh()); err != nil {
		return err
	}
	return n.openLog()
}
