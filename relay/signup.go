package relay

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/httpd"
)

const (
	adminSignUpPath = "/v1/sign-up"
	adminInvitePath = "/v1/invite"
)

// SignUpSettings say who can create an account.
type SignUpSettings struct {
	// Mode is "open", "invitation" or "closed". In a request, "" changes nothing.
	Mode admission.SignUpMode `json:"mode"`
}

// InvitationRequest asks for a new invitation, or revokes one.
type InvitationRequest struct {
	Uses     uint64   `json:"uses"`
	Lifetime Duration `json:"lifetime"`
	// RevokedLink, unless empty, is the link of the invitation to revoke.
	RevokedLink string `json:"revoked_link,omitempty"`
}

// Invitation is the answer to an InvitationRequest. Link is empty after a revocation.
type Invitation struct {
	Link string `json:"link,omitempty"`
	admission.Invitation
	SignUpSettings
}

// SetSignUp changes the settings on the running relay, and returns the current ones.
func (s *Server) SetSignUp(ctx context.Context, settings SignUpSettings) (current SignUpSettings, err error) {
	err = s.useServices(func(set *services) error {
		if settings.Mode != "" {
			if err := set.gate.SetSignUpMode(ctx, settings.Mode); err != nil {
				return err
			}
		}
		capacity, err := set.gate.GetCapacity(ctx)
		current.Mode = capacity.SignUp
		return err
	})
	return current, err
}

// Invite creates or revokes an invitation.
func (s *Server) Invite(ctx context.Context, request InvitationRequest) (result Invitation, err error) {
	err = s.useServices(func(set *services) error {
		if _, token, _ := strings.Cut(request.RevokedLink, api.QueryInvitation+"="); request.RevokedLink != "" {
			return set.gate.RevokeInvitation(ctx, token)
		}
		if request.Uses == 0 || request.Lifetime <= 0 {
			return fmt.Errorf("invitation has %d uses and a lifetime of %v, expected both to be positive", request.Uses, request.Lifetime)
		}
		result.RemainingUses, result.ExpiresAt = request.Uses, s.options.Clock.Now().Add(time.Duration(request.Lifetime)).UTC().Truncate(time.Second)
		token, err := set.gate.CreateInvitation(ctx, result.Invitation)
		result.Link = httpd.FormatSignUpLink(s.config.Domain, token)
		return err
	})
	if err == nil {
		result.SignUpSettings, err = s.SetSignUp(ctx, SignUpSettings{})
	}
	return result, err
}

// SetSignUp calls [Server.SetSignUp] on the relay that runs in directory.
func SetSignUp(ctx context.Context, directory string, settings SignUpSettings) (SignUpSettings, error) {
	return postAdmin[SignUpSettings](ctx, directory, adminSignUpPath, settings)
}

// Invite calls [Server.Invite] on the relay that runs in directory.
func Invite(ctx context.Context, directory string, request InvitationRequest) (Invitation, error) {
	return postAdmin[Invitation](ctx, directory, adminInvitePath, request)
}

func (s *Server) handleSignUp(mux *http.ServeMux) {
	handleAdminPost(mux, adminSignUpPath, s.SetSignUp)
	handleAdminPost(mux, adminInvitePath, s.Invite)
}
