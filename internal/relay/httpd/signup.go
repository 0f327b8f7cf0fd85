package httpd

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
)

// newLocalPartLength gives 60 random bits.
const newLocalPartLength = 12

// ListSignUpPaths returns the paths in the "dcaccount:" codes of stock relays.
func ListSignUpPaths() []string { return []string{"/new", "/cgi-bin/newemail.py"} }

// FormatSignUpLink returns the code with which Delta Chat creates an account.
// invitation may be empty.
func FormatSignUpLink(domain, invitation string) string {
	link := "dcaccount:https://" + domain + ListSignUpPaths()[0]
	if invitation != "" {
		link += "?" + api.QueryInvitation + "=" + url.QueryEscape(invitation)
	}
	return link
}

// ServeSignUp answers a POST with new credentials, and sends a browser to the app.
// Without an invitation, the account is created at its first login.
func (h *Handler) ServeSignUp(writer http.ResponseWriter, request *http.Request) {
	ctx, domain, invitation := request.Context(), h.options.Accounts.Domain(), request.URL.Query().Get(api.QueryInvitation)
	if request.Method != http.MethodPost {
		http.Redirect(writer, request, FormatSignUpLink(domain, invitation), http.StatusFound)
		return
	}
	login, password := address.Address(strings.ToLower(rand.Text()[:newLocalPartLength])+"@"+domain), rand.Text()
	var err error
	if invitation == "" {
		err = h.options.Gate.CheckSignUp(ctx)
	} else {
		_, err = h.options.Accounts.Login(admission.WithInvitation(ctx, invitation), login, password)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	response := map[string]string{"email": login.String(), "password": password}
	if err != nil {
		refusal := h.classifyError(request, err)
		response = map[string]string{"reason": refusal.Message}
		writer.WriteHeader(refusal.Code.HTTPStatus())
	}
	_ = json.NewEncoder(writer).Encode(response) // It fails only if the client is gone.
}
