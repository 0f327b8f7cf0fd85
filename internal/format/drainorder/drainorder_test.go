package drainorder_test

import (
	"reflect"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/drainorder"
)

func buildMessage(t testing.TB) (api.Credentials, api.DrainRequest, []byte) {
	login := api.Credentials{Address: "user@old.test", Password: "a generated password of the user"}
	request := api.DrainRequest{ForwardTo: []address.Address{"user@new.test", "user@other.test"}, Version: 7}
	field, err := drainorder.FormatField(login, request)
	if err != nil {
		t.Fatal(err)
	}
	return login, request, append(field, "From: user@new.test\r\n\r\nbody"...)
}

func TestOrderVerifiesOnlyWithKeyOfItsLogin(t *testing.T) {
	login, request, message := buildMessage(t)
	order, found := drainorder.Parse(message)
	if !found || order.Address != login.Address || !reflect.DeepEqual(order.DrainRequest, request) || !order.Verify(drainorder.DerivePublicKey(login)) {
		t.Fatalf("order = %+v, found = %t", order, found)
	}
	for name, key := range map[string][]byte{
		"no key":           nil,
		"another password": drainorder.DerivePublicKey(api.Credentials{Address: login.Address, Password: login.Password + "x"}),
		"another address":  drainorder.DerivePublicKey(api.Credentials{Address: "other@old.test", Password: login.Password}),
	} {
		if order.Verify(key) {
			t.Errorf("the order verifies with %s", name)
		}
	}
	if _, found := drainorder.Parse(append([]byte("Subject: x\r\n\r\n"), message...)); found {
		t.Error("Parse found an order in the body")
	}
}

func FuzzAlteredOrderDoesNotVerify(f *testing.F) {
	login, request, message := buildMessage(f)
	key := drainorder.DerivePublicKey(login)
	for _, seed := range [][]byte{message, message[:40], []byte("Vostok-Drain-Order: AQ==\r\n\r\n")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		order, found := drainorder.Parse(message)
		if found && order.Verify(key) && (order.Address != login.Address || !reflect.DeepEqual(order.DrainRequest, request)) {
			t.Errorf("the altered order %+v verifies", order)
		}
	})
}
