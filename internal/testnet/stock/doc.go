// Package stock runs a private stand-in for a stock chatmail relay on loopback:
// Debian's Postfix, Dovecot, OpenDKIM and nginx, and a web server without the Vostok
// API. It lacks chatmail's own encryption filter, rate limiter and /mxdeliv.
//
// The interoperability tests and the peer benchmark use it. It needs Linux,
// root, and the packages that .ci/install-mail-servers installs. It touches no
// system service and no system configuration.
package stock
