package fetch

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestAppendTellsPermanentFromTemporaryRefusals(t *testing.T) {
	for code, isPermanent := range map[string]bool{"TOOBIG": true, "CANNOT": true, "PARSE": true, "OVERQUOTA": false, "UNAVAILABLE": false} {
		synctest.Test(t, func(t *testing.T) {
			session := startScriptedSession(t, "IDLE", 1, exchange{"APPEND INBOX {4}", "+ go on\r\n"}, exchange{"mail", "TAG NO [" + code + "] refused\r\n"})
			if err := session.Append(t.Context(), []byte("mail")); err == nil || errors.Is(err, ErrMessageRefused) != isPermanent {
				t.Errorf("after %s, Append returned %v; expected permanent = %v", code, err, isPermanent)
			}
		})
	}
}
