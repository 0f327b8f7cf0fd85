package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/certificate"
	"example.org/vostok/relay"
)

// defaultMonitoringAddress is where a relay from `relay init` has its dashboard.
const defaultMonitoringAddress = "127.0.0.1:9465"

// noKnownRelay is the value of --known-relay for the first relay of a network.
const noKnownRelay = "none"

func (c *relayCommands) newInitCommand() *cobra.Command {
	var domain, email, certificateFile, keyFile, knownRelay string
	var partners []string
	command := &cobra.Command{
		Use:   "init --domain DOMAIN --partner RELAY...",
		Short: "Write the configuration and the keys, and print the DNS records",
		Example: `  vostok relay init --dir /var/lib/vostok --domain chat.example.org --partner one.example.net --partner two.example.com
  vostok relay init --domain chat.example.org --known-relay none --certificate fullchain.pem --key privkey.pem`,
		Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			if domain == "" {
				return addUsageHint(command, errors.New("missing flag --domain"))
			}
			if (certificateFile == "") != (keyFile == "") {
				return addUsageHint(command, errors.New("--certificate and --key need each other"))
			}
			if certificateFile != "" {
				if err := checkCertificate(certificateFile, keyFile, domain); err != nil {
					return err
				}
			}
			// The configuration's file names are relative to the relay's directory.
			certificatePath, certificateErr := filepath.Abs(certificateFile)
			keyPath, keyErr := filepath.Abs(keyFile)
			if err := errors.Join(certificateErr, keyErr); err != nil {
				return err
			}
			knownRelays, err := c.selectKnownRelays(knownRelay, partners)
			if err != nil {
				return addUsageHint(command, err)
			}
			config, err := relay.Init(c.directory, relay.InitOptions{Domain: domain, Configure: func(config *relay.Config) {
				config.Records.SuggestedRelays = append(config.Records.SuggestedRelays, knownRelays...)
				config.PartnerRelays = partners
				config.Monitoring.Listen = defaultMonitoringAddress
				if certificateFile == "" {
					config.TLS.ACMEDirectory, config.TLS.ACMEEmail = relay.LetsEncryptDirectory, email
				} else {
					config.TLS.CertificateFile, config.TLS.KeyFile = certificatePath, keyPath
				}
			}})
			if err != nil {
				return err
			}
			return c.printSetup(config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&domain, "domain", "", "mail `DOMAIN` of the relay")
	flags.StringVar(&knownRelay, "known-relay", "", "any other Vostok `RELAY`, from which this one learns where its users can keep their records, or "+noKnownRelay)
	flags.StringSliceVar(&partners, "partner", nil, "`RELAY` of another operator, for your users' second addresses and as a replacement if yours dies; repeat it for at least two")
	flags.StringVar(&email, "email", "", "contact `ADDRESS` for Let's Encrypt")
	flags.StringVar(&certificateFile, "certificate", "", "PEM `FILE` with the certificate chain, instead of Let's Encrypt")
	flags.StringVar(&keyFile, "key", "", "PEM `FILE` with the key of --certificate")
	return command
}

// selectKnownRelays returns the relay that flagValue or the operator at a terminal names. A
// relay without one has no record relays for its users, so that needs an explicit choice.
// On a local network, every relay knows all others. Elsewhere, the default is the partners.
func (c *relayCommands) selectKnownRelays(flagValue string, partners []string) ([]string, error) {
	input, isFile := c.app.stdin.(*os.File)
	isNeeded := flagValue == "" && c.app.networkFile == ""
	if isNeeded && len(partners) > 0 {
		return partners, nil
	}
	if isNeeded && !c.app.jsonOutput && isFile && term.IsTerminal(int(input.Fd())) {
		fmt.Fprintf(c.app.stderr, "Name any other Vostok relay, so that your users can find each other if yours dies (or %q): ", noKnownRelay)
		answer, _ := bufio.NewReader(input).ReadString('\n') // An empty answer is refused below.
		flagValue = strings.TrimSpace(answer)
	}
	switch {
	case flagValue == "" && isNeeded:
		return nil, fmt.Errorf("missing flag --known-relay: name any other Vostok relay, so that your users can find each other "+
			"if yours dies, or %q if yours is the first", noKnownRelay)
	case flagValue == "" || strings.EqualFold(flagValue, noKnownRelay):
		return nil, nil
	}
	domain, err := address.ParseRelay(flagValue)
	if err != nil {
		return nil, fmt.Errorf("--known-relay: %w", err)
	}
	return []string{domain}, nil
}

// checkCertificate verifies that the two files are a key pair for the relay that
// domainFlag names. Init refuses to run twice, so it must not record wrong files.
func checkCertificate(certificateFile, keyFile, domainFlag string) error {
	domain, err := address.ParseRelay(domainFlag)
	if err != nil {
		return fmt.Errorf("--domain: %w", err)
	}
	pair, err := certificate.LoadFiles(certificateFile, keyFile)
	if err != nil {
		return fmt.Errorf("load --certificate and --key: %w", err)
	}
	if err := pair.Leaf.VerifyHostname(domain); err != nil {
		return fmt.Errorf("--certificate %s: %w", certificateFile, err)
	}
	return nil
}

func (c *relayCommands) printSetup(config relay.Config) error {
	records, err := config.ListDNSRecords()
	if err != nil {
		return err
	}
	result := struct {
		Domain     string            `json:"domain"`
		Directory  string            `json:"directory"`
		DNSRecords []relay.DNSRecord `json:"dns_records"`
	}{config.Domain, config.Directory, records}
	return c.app.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s and the keys.\n\n", filepath.Join(config.Directory, relay.ConfigFileName))
		fmt.Fprintf(w, "1. Point the A and AAAA records of %s at this machine, and add:\n\n", config.Domain)
		printDNSRecords(w, records)
		fmt.Fprintf(w, "\n2. Start the relay: vostok relay run --dir %s\n", config.Directory)
		if config.TLS.ACMEDirectory != "" {
			fmt.Fprintln(w, "   It then gets its certificate from Let's Encrypt, and accepts their terms of service.")
			fmt.Fprintln(w, "   If the domain has CAA records, one must name letsencrypt.org without an 'accounturi'.")
		}
		fmt.Fprintf(w, "3. Verify the set-up: vostok relay check --dir %s\n", config.Directory)
		if len(config.Records.SuggestedRelays) == 0 {
			fmt.Fprintln(w, "4. Name any other Vostok relay in records.suggested_relays, or have its operator name yours.")
			fmt.Fprintln(w, "   Until then, your users cannot find each other if this relay dies.")
		}
		if len(config.PartnerRelays) == 0 {
			fmt.Fprintln(w, "\nName two relays of other operators in partner_relays. Until then, your users get no")
			fmt.Fprintln(w, "second address, and do not move by themselves if this relay dies.")
		}
	})
}
