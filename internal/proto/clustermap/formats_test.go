package clustermap

import "testing"

func TestTheNewestLevelHasFormatsOfItsOwn(t *testing.T) {
	last, newest := (NewestLevel - 1).Formats(), NewestLevel.Formats()
	if newest.Folder <= last.Folder || newest.Backup <= last.Backup || newest.Archive <= last.Archive {
		t.Errorf("the last release reads %+v, and so would misread %+v", last, newest)
	}
}
