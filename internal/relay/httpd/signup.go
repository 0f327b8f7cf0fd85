package httpd

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/url"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
)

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

// ServeSignUp answers a POST with the credentials of a new account, and sends a browser to the app.
func (h *Handler) ServeSignUp(writer http.ResponseWriter, request *http.Request) {
	ctx, domain, invitation := request.Context(), h.options.Accounts.Domain(), request.URL.Query().Get(api.QueryInvitation)
	if request.Method != http.MethodPost {
		http.Redirect(writer, request, FormatSignUpLink(domain, invitation), http.StatusFound)
		return
	}
	holder, password, err := h.options.Accounts.IssueAccount(admission.WithInvitation(ctx, invitation), rand.Text())
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	response := map[string]string{"email": holder.Address.String(), "password": password}
	if err != nil {
		refusal := h.classifyError(request, err)
		response = map[string]string{"reason": refusal.Message}
		writer.WriteHeader(refusal.Code.HTTPStatus())
	}
	_ = json.NewEncoder(writer).Encode(response) // It fails only if the client is gone.
}
