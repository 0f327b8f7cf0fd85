package main

import "testing"

func TestEveryEditApplies(t *testing.T) {
	t.Chdir("../../..")
	if _, err := applyEdits(); err != nil {
		t.Error(err)
	}
}
