# Telling a stock relay, a web site and a proxied Vostok relay apart

**Problem.** The sender used `GET /mxdeliv` for two decisions: 405 meant "a stock relay", so the domain takes mail and may get
up to 200 key packets per message. filtermail 0.8.1 changed that answer to 404, to resist fingerprinting. An update for 40 contacts then cost
40 signed messages, and with outbound port 25 blocked, one failure paused the domain for ever, since the probe fell back to SMTP.

| Option | Result |
|---|---|
| Accept 404 too | Every web site would count as a mail server for ever, and a Vostok relay behind a proxy would get joined key packets. |
| Compare the body or the headers of the 404 | filtermail wants to look like any site, so the next release could stop mail again. |
| Always probe with an empty `POST` | Exact, by filtermail's source, but each probe is a refused message in the other operator's log. |
| Let the mail itself be the test | Chosen. |

**Rule.** Nothing that mail depends on is guessed. A probe succeeds if HTTPS answers below 500. Once a `POST` gets an answer that is no SMTP reply,
probes are empty `POST`s, until one gets an SMTP reply. A joined update carries `X-Mail-Joined`, which a Vostok relay refuses with 409,
so no proxy can hide it, and a stock relay costs no extra request.

**Cost.** A web site that replaces a relay counts as a foreign mail server, not as down, until mail is sent to it.
filtermail was read (0.8.2), not run.

## Closed connections

Postfix closes a connection after 20 refusals. The client discarded the replies before that, so each retry failed alike: with 25 deleted
and 5 active contacts, none was reached. Results now outlive the connection, and a new one is opened for as long as each yields a result. That needs no
knowledge of the server's limit. A smaller fixed batch would have failed at the next server with a lower one.
