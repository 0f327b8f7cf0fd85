package simtest

import (
	"testing"

	"example.org/vostok/internal/testshard"
)

func TestMain(m *testing.M) {
	testshard.Run(m, "TestSchedules")
}
