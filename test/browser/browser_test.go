// Package browser tests a relay's pages in headless Chromium. Without Chromium
// and zbarimg on the PATH (see .ci/install-browser), the tests are skipped,
// except in CI.
package browser

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	programTimeout = time.Minute
	// phoneWidth is the narrowest window that Chromium opens.
	phoneWidth, desktopWidth = 500, 1280
)

// runProgram returns the standard output and the standard error of a program.
func runProgram(t *testing.T, name string, arguments ...string) (output, log string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed: run .ci/install-browser", name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), programTimeout)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		t.Fatalf("%s: %v\n%s", name, err, stderr.String())
	}
	return stdout.String(), stderr.String()
}

// page is a rendered page.
type page struct {
	t          *testing.T
	document   string
	screenshot string
}

// openPage renders url in a browser that can reach only relay1.test and loopback.
// With VOSTOK_SCREENSHOTS set to a directory, the screenshot is kept there.
func openPage(t *testing.T, relays *relaytest.Network, name, url string) page {
	t.Helper()
	// A phone's screenshot must have an empty right margin, or the page scrolls sideways.
	requireRightMargin(t, renderPage(t, relays, name+"-phone", url, phoneWidth).screenshot)
	return renderPage(t, relays, name, url, desktopWidth)
}

func requireRightMargin(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	screenshot, err := png.Decode(bytes.NewReader(content))
	require.NoError(t, err)
	for y, x := 0, screenshot.Bounds().Dx()-8; y < screenshot.Bounds().Dy(); y++ {
		if screenshot.At(x, y) != screenshot.At(0, 0) {
			t.Fatalf("%s has content in its right margin, at y = %d", path, y)
		}
	}
}

func renderPage(t *testing.T, relays *relaytest.Network, name, url string, width int) page {
	t.Helper()
	screenshot := filepath.Join(cmp.Or(os.Getenv("VOSTOK_SCREENSHOTS"), t.TempDir()), name+".png")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--no-proxy-server", "--user-data-dir=" + t.TempDir(),
		fmt.Sprintf("--host-resolver-rules=MAP relay1.test %s, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", relays.Addr(0, network.HTTPS)),
		"--ignore-certificate-errors", "--enable-logging=stderr", "--hide-scrollbars", fmt.Sprintf("--window-size=%d,1700", width), "--screenshot=" + screenshot, "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to run as root otherwise.
	}
	document, log := runProgram(t, "chromium", append(arguments, url)...)
	if strings.Contains(log, ":CONSOLE") {
		t.Errorf("%s wrote to the console:\n%s", url, log)
	}
	return page{t, document, screenshot}
}

func (p page) requireTexts(expected ...string) {
	p.t.Helper()
	for _, text := range expected {
		if !strings.Contains(p.document, text) {
			p.t.Errorf("page lacks %q:\n%s", text, p.document)
		}
	}
}

func announceShutdown(t *testing.T, relays *relaytest.Network) {
	date := time.Date(2099, time.March, 4, 0, 0, 0, 0, time.UTC)
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: date, SuggestedRelays: []string{relays.Domain(1)}})
	require.NoError(t, err)
}

func TestLandingPageInvitesUntilShutdown(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 2, relaytest.Options{})
	open := openPage(t, relays, "landing", "https://relay1.test/")
	open.requireTexts(`href="dcaccount:https://relay1.test/new"`, "vostok init relay1.test", "50 MiB", "https://delta.chat/download", "up to 60 days", "forwarded for 30 days")
	if code, _ := runProgram(t, "zbarimg", "--quiet", "--raw", open.screenshot); !strings.Contains(code, "dcaccount:https://relay1.test/new\n") || !strings.Contains(code, "a=postmaster%40relay1.test") {
		t.Errorf("the QR codes on the screen read %q, expected both invitations", code)
	}

	announceShutdown(t, relays)
	closing := openPage(t, relays, "landing-shutdown", "https://relay1.test/")
	closing.requireTexts("shuts down on 4 March 2099, 00:00 UTC", `href="https://relay2.test"`)
	if strings.Contains(closing.document, "dcaccount:") {
		t.Error("a closing relay still shows the invitation")
	}
}

func TestDashboardShowsMovesAndDelays(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 2, relaytest.Options{Configure: enableMonitoring})
	moved, remaining, target := relays.CreateAccount(0), relays.CreateAccount(0), relays.CreateAccount(1)
	announceShutdown(t, relays)
	relays.Stop(1)
	_, err := relays.API().PutDrain(t.Context(), moved, api.DrainRequest{ForwardTo: []address.Address{target.Address}})
	require.NoError(t, err)
	require.NoError(t, relays.SubmitMail(remaining, relaytest.NewMail(t, remaining.Address), moved.Address))
	relays.WaitUntil("the destination has failed", func() bool {
		destinations := relays.GetStatus(0).Destinations
		return len(destinations) == 1 && !destinations[0].FailingSince.IsZero()
	})

	dashboard := openPage(t, relays, "dashboard", "http://"+relays.Server(0).MonitoringAddr().String())
	dashboard.requireTexts("It is not safe to switch this relay off", "Active users who have not moved: 1.", "1 of 2 users have moved", "Cannot be told</th><td>1<", "1 in the last 24 hours", "<td>relay2.test</td><td>1</td><td>0</td><td>unreachable since")
	for _, login := range []api.Credentials{moved, remaining, target} {
		if strings.Contains(dashboard.document, login.Address.Local()) {
			t.Errorf("the dashboard names %s", login.Address)
		}
	}
}

func TestLandingPageStatesSmallLimitsAndAnEarlyShutdown(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) {
		config.Limits.MessageBytes, config.Retention.IdleAccount = 512<<10, relay.Duration(12*time.Hour)
	}})
	_, err := relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: time.Now().Add(121 * time.Hour)})
	require.NoError(t, err)
	_, err = relays.Server(0).SetPage(t.Context(), relay.Page{Name: "privacy", Content: []byte("\ufeffWe keep <b>no</b> logs.\r\nAsk us.\r\n")})
	require.NoError(t, err)
	landing := openPage(t, relays, "landing-small", "https://relay1.test/")
	landing.requireTexts("512 KiB", "Deleted after 12 hours", "forwarded until the shutdown, in 5 days", `href="privacy"`)
	if strings.Contains(landing.document, `href="contact"`) {
		t.Error("the landing page links to a contact page that is not published")
	}
	openPage(t, relays, "privacy", "https://relay1.test/privacy").requireTexts(">We keep &lt;b&gt;no&lt;/b&gt; logs.\nAsk us.<")
}
