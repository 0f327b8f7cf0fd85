package httpd

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/url"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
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

// FormatMoveLink returns the code with which Delta Chat creates an account and presents the token of a move link.
func FormatMoveLink(domain, token string) string {
	return FormatSignUpLink(domain, "") + "?" + api.QueryMove + "=" + url.QueryEscape(token)
}

// ServeSignUp answers a POST with the credentials of a new account, and sends a browser to the app.
func (h *Handler) ServeSignUp(writer http.ResponseWriter, request *http.Request) {
	domain, query := h.options.Accounts.Domain(), request.URL.Query()
	link, issueAccount := FormatSignUpLink(domain, query.Get(api.QueryInvitation)), h.options.Accounts.IssueAccount
	if query.Has(api.QueryMove) {
		link, issueAccount = FormatMoveLink(domain, query.Get(api.QueryMove)), func(ctx context.Context, seed string) (account.Account, string, error) {
			return h.options.IssueMovedAccount(ctx, seed, query.Get(api.QueryMove))
		}
	}
	if request.Method != http.MethodPost {
		http.Redirect(writer, request, link, http.StatusFound)
		return
	}
	holder, password, err := issueAccount(admission.WithInvitation(request.Context(), query.Get(api.QueryInvitation)), rand.Text())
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
