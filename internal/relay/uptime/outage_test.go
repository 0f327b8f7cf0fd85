package uptime

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

func TestConvertAgeAddsTheLaterOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := NewHistory(clock.System(), Reading{}, Startup{})
		wallTimes := map[time.Time]time.Time{}
		for _, duration := range []time.Duration{time.Hour, time.Minute, 5 * time.Hour} {
			wallTimes[history.ExpiryClock.Now()] = time.Now()
			last := history.takeReading()
			time.Sleep(duration)
			history = NewHistory(clock.System(), last, Startup{})
			time.Sleep(time.Minute)
		}
		for instant, wallTime := range wallTimes {
			if age := time.Duration(history.ConvertAge(api.Duration(history.ExpiryClock.Now().Sub(instant)))); age != time.Since(wallTime) {
				t.Errorf("the age is %v, expected %v", age, time.Since(wallTime))
			}
		}
	})
}
