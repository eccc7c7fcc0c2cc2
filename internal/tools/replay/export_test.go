package replay

// SortedSetLoads counts the trees that have been built from the disk.
func (s *Store) SortedSetLoads() (loads int64) {
	s.onCore(func() { loads = int64(s.engine.Store().Stats().SortedSetLoads) })
	return loads
}
