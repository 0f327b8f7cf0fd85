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
starts early only if the mail port has not even accepted the connection. Otherwise it starts after 1.5 s. With 5 s, a firewall that
accepts connections and stays silent used up the timeout of the login before each change, and `address add` failed. A stock relay's nginx routes by the offered ALPN
protocol and need not confirm it, and the client sends its IMAP login without waiting for the greeting. On port 443 it does wait, because a plain web server would log that
password as a malformed request.

## Stock relays

`POST /new` of a stock relay creates nothing: it draws a name of the greatest allowed length and a password. Using those directly would
give two devices that make one automatic move two addresses. The client therefore first stretches its own proposal to the same lengths, and uses
the issued credentials only if that fails too.

## Self-signed certificates

A relay at an IP address or with a leading underscore has a self-signed certificate.

| Rule | Result |
|---|---|
| Accept any certificate | The first version. A second server under the same name got the password at the next `sync`, also if the relay had a valid certificate. |
| As Delta Chat core | It checks only the name after an underscore. For an IP address it needs a valid certificate, unless a `dclogin:` link has `ic=3`, which turns off every check. |
| Check the name, and pin the first key | Chosen |

Pinning was first rejected on the guess that each deployment makes a new key. The stock relay makes one only if it has none, valid for 100 years,
and uses it on all ports. A valid certificate replaces the pin, so renewals need no command. The pins are not in the account record, so a
device that learns of an address from a sibling trusts its own first connection. The Vostok API never accepts such a certificate, since a forged notice would move the user to the forger's relay.
