package main

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestHeadlinePictureShowsItsData(t *testing.T) {
	data, dataErr := os.ReadFile("../../docs/headline.csv")
	committed, pictureErr := os.ReadFile("../../docs/headline.svg")
	var drawn bytes.Buffer
	if err := errors.Join(dataErr, pictureErr, render(bytes.NewReader(data), &drawn)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(drawn.Bytes(), committed) {
		t.Error("the picture is stale: go run ./scripts/plot <docs/headline.csv >docs/headline.svg")
	}
}
