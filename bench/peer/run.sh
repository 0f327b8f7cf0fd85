#!/usr/bin/env bash
# Compares Vostok with Postfix and Dovecot on the updates of one scenario. Run it
# as root on Debian. The arguments are those of `go run ./bench/peer -help`.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-mail-servers
go build -o bin/ ./cmd/vostok ./bench/peer
exec bin/peer -vostok bin/vostok "$@"
