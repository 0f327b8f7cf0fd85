package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/record"
)

// Credentials are the login of one account.
type Credentials struct {
	Address  address.Address `json:"address"`
	Password string          `json:"password"`
}

// Client calls the API of any relay. It is safe for concurrent use, sets no
// timeout of its own and follows no redirect. A refusal by the relay wraps an
// [*Error]. After any other error the request may or may not have had its
// effect; every request is safe to repeat.
type Client struct {
	transport http.RoundTripper
}

// NewClient returns a Client that sends its requests through transport.
func NewClient(transport http.RoundTripper) *Client {
	return &Client{transport: transport}
}

// GetInfo returns the description of the relay at domain, without a login.
func (c *Client) GetInfo(ctx context.Context, domain string) (Info, error) {
	var info Info
	err := c.send(ctx, request{domain: domain, method: http.MethodGet, path: PathInfo}, &info)
	return info, err
}

// CreateAccount creates the account if it does not exist and links devices to
// its mailbox.
func (c *Client) CreateAccount(ctx context.Context, login Credentials, devices ...ID) (Info, error) {
	var info Info
	err := c.send(ctx, newRequest(login, http.MethodPut, PathAccount, AccountRequest{Devices: devices}), &info)
	return info, err
}

// PutDevice links a device to the mailbox and acknowledges mail up to cursor.
// It links siblings first.
func (c *Client) PutDevice(ctx context.Context, login Credentials, device ID, cursor DeviceCursor, siblings ...ID) error {
	return c.AcknowledgeMail(ctx, login, device, DeviceRequest{DeviceCursor: cursor, AccountRequest: AccountRequest{Devices: siblings}})
}

// AcknowledgeMail is PutDevice with every field of the request.
func (c *Client) AcknowledgeMail(ctx context.Context, login Credentials, device ID, body DeviceRequest) error {
	return c.send(ctx, newRequest(login, http.MethodPut, PathDevices+string(device), body), nil)
}

// DeleteDevice unlinks a device, so that the mailbox keeps no mail for it.
func (c *Client) DeleteDevice(ctx context.Context, login Credentials, device ID) error {
	return c.send(ctx, newRequest(login, http.MethodDelete, PathDevices+string(device), nil), nil)
}

// PutDrain starts the drain of the account, or changes where it forwards to.
func (c *Client) PutDrain(ctx context.Context, login Credentials, drain DrainRequest) (DrainStatus, error) {
	var status DrainStatus
	err := c.send(ctx, newRequest(login, http.MethodPut, PathDrain, drain), &status)
	return status, err
}

// GetDrain returns the drain of the account, or CodeNotFound if there is none.
func (c *Client) GetDrain(ctx context.Context, login Credentials) (DrainStatus, error) {
	var status DrainStatus
	err := c.send(ctx, newRequest(login, http.MethodGet, PathDrain, nil), &status)
	return status, err
}

// DeleteDrain stops the drain, if there is one, and keeps the account. version
// is as in DrainRequest.
func (c *Client) DeleteDrain(ctx context.Context, login Credentials, version uint32) error {
	path := fmt.Sprintf("%s?%s=%d", PathDrain, QueryVersion, version)
	return c.send(ctx, newRequest(login, http.MethodDelete, path, nil), nil)
}

type request struct {
	domain, method, path string
	// login is the zero value for a request without authentication.
	login Credentials
	body  any
}

func newRequest(login Credentials, method, path string, body any) request {
	return request{domain: login.Address.Domain(), method: method, path: path, login: login, body: body}
}

// send decodes the response into result, unless result is nil.
func (c *Client) send(ctx context.Context, call request, result any) error {
	if err := c.roundTrip(ctx, call, result); err != nil {
		return fmt.Errorf("relay %s: %w", call.domain, err)
	}
	return nil
}

func (c *Client) roundTrip(ctx context.Context, call request, result any) error {
	var body io.Reader
	var mediaType string
	if call.body != nil {
		encoded, encodedType, err := EncodeBody(call.body)
		if err != nil {
			return fmt.Errorf("encode request: %w", err)
		}
		body, mediaType = bytes.NewReader(encoded), encodedType
	}
	httpRequest, err := http.NewRequestWithContext(ctx, call.method, "https://"+strings.Trim(call.domain, "[]")+call.path, body)
	if err != nil {
		return err
	}
	// The parser refuses an IPv4 address literal, but transports identify a relay by its domain.
	httpRequest.URL.Host = call.domain
	if body != nil {
		httpRequest.Header.Set("Content-Type", mediaType)
	}
	if call.login.Address != "" {
		httpRequest.SetBasicAuth(call.login.Address.String(), call.login.Password)
	}
	// The key without a value is not sent. It lets net/http repeat the request
	// when the relay has closed an idle connection.
	httpRequest.Header["Idempotency-Key"] = nil

	response, err := c.transport.RoundTrip(httpRequest)
	if _, isUnverified := errors.AsType[*tls.CertificateVerificationError](err); isUnverified && address.IsSelfSigned(call.domain) {
		// Anyone on the path could forge its notices, so it serves as a stock relay.
		return fmt.Errorf("the certificate is self-signed: %w", ErrUnsupported)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	maxBytes := getMaxResponseSize(result)
	data, err := io.ReadAll(io.LimitReader(response.Body, int64(maxBytes)+1))
	if err != nil {
		return fmt.Errorf("read response: %w", err)
	}
	if len(data) > maxBytes && response.StatusCode < http.StatusMultipleChoices {
		return fmt.Errorf("response exceeds %d bytes", maxBytes)
	}
	err = decodeResponse(response.StatusCode, data, result)
	if errors.Is(err, ErrUnsupported) {
		if date, dateErr := http.ParseTime(response.Header.Get("Date")); dateErr == nil {
			return &DatedError{Err: err, Date: date}
		}
	}
	return err
}

// maxSmallResponseSize limits the responses that any relay may be asked for. Their length
// thus bounds the memory of their decoded form.
const maxSmallResponseSize = 64 << 10

// getMaxResponseSize returns the limit for the response that is decoded into result. Only the relay
// of an account can send more than one record.
func getMaxResponseSize(result any) int {
	switch result.(type) {
	case *RecordResults, *UploadList, *DeliveryReport, *FetchedPage:
		return MaxBodySize
	case *RecordResult:
		return maxSmallResponseSize + base64.StdEncoding.EncodedLen(record.MaxCiphertextSize)
	default:
		return maxSmallResponseSize
	}
}

func decodeResponse(httpStatus int, data []byte, result any) error {
	if httpStatus >= http.StatusMultipleChoices {
		var refusal Error
		if json.Unmarshal(data, &refusal) == nil && refusal.Code != "" {
			return &refusal
		}
		if httpStatus >= http.StatusInternalServerError {
			return Errorf(CodeUnavailable, "HTTP status %d", httpStatus)
		}
		return fmt.Errorf("HTTP status %d: %w", httpStatus, ErrUnsupported)
	}
	if result == nil {
		return nil
	}
	if err := json.Unmarshal(data, result); err != nil {
		return fmt.Errorf("decode response: %w", err)
	}
	return nil
}

// QueryInvitation is the query parameter of PUT PathAccount, and of a sign-up link,
// that has the token of an invitation.
const QueryInvitation = "invitation"
