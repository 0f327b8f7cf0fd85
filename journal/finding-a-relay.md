# Finding and joining a relay

## Problem

A user whose relay had died was told that no relay is suggested. A move tried one suggestion, could not join several kinds of stock
relay, and ended the user's invite links. A network that allows only port 443 stopped all mail.

## The public list is shown, never used

Anybody can enter it, and a relay sees whom its users write to. It is not sorted by capacity or by name either, since an operator
chooses both. A device without a relay gets it from its record relays.

## Invite links

| The link carries | Why not |
|---|---|
| The certificate's locator | It cannot be taken back: a link that was posted by mistake and reset at once would reveal every later address |
| A record that holds the locator, erased at the reset | Making and withdrawing a link would need the network, and a sibling could not withdraw it |
| A record of its own with the addresses | Chosen |

That record is written with the locator record, and only after an address has been removed, so it needs no timer and costs nothing
before a move. A withdrawal just ends the writes. The device that made the link writes it; that device must be online to answer anyway.

## Port 443

Racing both ports after 250 ms, as for two IP addresses, would double the handshakes of an overloaded relay. The second attempt therefore
starts early only if the mail port has not even accepted the connection. A stock relay's nginx routes by the offered ALPN
protocol and need not confirm it, and the client sends its IMAP login without waiting for the greeting. On port 443 it does wait, because a plain web server would log that
password as a malformed request.

## Stock relays

`POST /new` of a stock relay creates nothing: it draws a name of the greatest allowed length and a password. Using those directly would
give two devices that make one automatic move two addresses. The client therefore first stretches its own proposal to the same lengths, and uses
the issued credentials only if that fails too.

A relay at an IP address or with a leading underscore has a self-signed certificate. Pinning it on first use would break at the
operator's next deployment, and would need to be shared among devices. Any certificate is accepted for mail and for `/new`, but never for the
Vostok API, since a forged notice would move the user to the forger's relay.
