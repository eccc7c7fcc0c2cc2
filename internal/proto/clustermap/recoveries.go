package clustermap

// Recoveries counts those that have been forced on a cluster's partitions. It is the zero value if there are none.
type Recoveries struct {
	Cluster ClusterID `cbor:"1,keyasint,omitempty"`
	Count   uint64    `cbor:"2,keyasint,omitempty"`
}

// Recoveries adds up the partitions' generations.
func (m *Map) Recoveries() (r Recoveries) {
	for _, p := range m.Partitions {
		r.Count += uint64(p.Epoch.Generation())
	}
	if r.Count > 0 {
		r.Cluster = m.Cluster
	}
	return r
}

// Lacks reports whether r counts a recovery that m does not.
func (m *Map) Lacks(r Recoveries) bool {
	return r.Cluster == m.Cluster && r.Count > m.Recoveries().Count
}

// Update returns what a note of r should say once its writer has m. It keeps to a recovery that m lacks, while m is in doubt.
func (r Recoveries) Update(m *Map, inDoubt bool) Recoveries {
	if !m.Created() || inDoubt && m.Lacks(r) {
		return r
	}
	return m.Recoveries()
}
