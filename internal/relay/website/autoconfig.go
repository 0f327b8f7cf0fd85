package website

import "encoding/xml"

// clientConfig is the document of draft-ietf-mailmaint-autoconfig.
type clientConfig struct {
	XMLName  xml.Name      `xml:"clientConfig"`
	Version  string        `xml:"version,attr"`
	Provider emailProvider `xml:"emailProvider"`
}

type emailProvider struct {
	ID          string       `xml:"id,attr"`
	Domain      string       `xml:"domain"`
	DisplayName string       `xml:"displayName"`
	Incoming    serverConfig `xml:"incomingServer"`
	Outgoing    serverConfig `xml:"outgoingServer"`
}

type serverConfig struct {
	Type           string `xml:"type,attr"`
	Hostname       string `xml:"hostname"`
	Port           int    `xml:"port"`
	SocketType     string `xml:"socketType"`
	Authentication string `xml:"authentication"`
	Username       string `xml:"username"`
}

func buildClientConfig(options Options) clientConfig {
	buildServer := func(protocol string, port int) serverConfig {
		return serverConfig{protocol, options.Domain, port, "SSL", "password-cleartext", "%EMAILADDRESS%"}
	}
	return clientConfig{Version: "1.1", Provider: emailProvider{
		ID: options.Domain, Domain: options.Domain, DisplayName: options.Domain,
		Incoming: buildServer("imap", options.IMAPPort), Outgoing: buildServer("smtp", options.SubmissionPort),
	}}
}
