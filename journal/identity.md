# Who a certificate speaks for

## Problem

Sites are sovereign, yet one port serves local clients, local nodes and other sites. The TLS layer must
therefore trust every site's authority. If a node then believed a certificate's subject, any site could
sign `O=eu, OU=admin` and read another's audit ledger, or join its site log.

## Options

| option | why not |
| --- | --- |
| One authority for the federation | Its holder could enter every site. |
| A port, and a trust store, for each kind of caller | Three ports to open, and two foreign sites could still pose as each other. |
| Name constraints on each foreign authority | They are part of a certificate that the foreign site writes, so each site would have to cross-sign every other. |
| Compare the issuer's name | The foreign site chooses that name too. |

## Choice

After the handshake, the node checks the certificate's signature against each configured authority. The
one site that matches is the caller's site, and the subject counts only if that site is this one. A key
that appears in two sites' files speaks for neither. The result is cached by certificate, so expiry and
revocation can be checked on every request and frame.

Revocations live in the site log and not in a CRL file, which an operator would have to copy to every
node, and which TLS checks only at the handshake. The first version missed that a node restarted with an
old or empty disk knows no revocations: a revoked client's request passed the check, then waited for the
log to catch up, and was served. Such a node now answers "unavailable" until it has caught up, except on
the endpoints that an operator needs to rescue a stalled site.

A profile is one TOML file with the PEM blocks inside. OpenSSL skips the text around them, so the same
file is the key file for Python and curl, and no key is ever copied to a temporary file.
