# The Debian package. The script "build" sets the variables, and stages the files.
name: vostok
version: ${VERSION}
arch: ${GOARCH}
section: mail
maintainer: The Vostok authors <vostok@example.org>
license: MIT
description: |
  encrypted chat over mail, with relay changes that lose nothing
  One program is the relay, the client and a simulator. It uses the chatmail
  formats, so Delta Chat works on its relays.
depends: [ca-certificates, passwd]
scripts:
  postinstall: debian/postinst
  preremove: debian/prerm
  postremove: debian/postrm
contents:
  - {src: content/vostok, dst: /usr/bin/vostok}
  - {src: debian/vostok-relay.service, dst: /usr/lib/systemd/system/vostok-relay.service}
  - {src: content/completions/vostok.bash, dst: /usr/share/bash-completion/completions/vostok}
  - {src: content/completions/vostok.zsh, dst: /usr/share/zsh/vendor-completions/_vostok}
  - {src: content/completions/vostok.fish, dst: /usr/share/fish/vendor_completions.d/vostok.fish}
  - {src: content/LICENSE, dst: /usr/share/doc/vostok/copyright}
  - {src: content/DEPENDENCY_LICENSES, dst: /usr/share/doc/vostok/}
  - {src: content/*.md, dst: /usr/share/doc/vostok/}
  - {src: content/docs, dst: /usr/share/doc/vostok/docs/}
  - {src: content/contrib/vostok-alerts.yml, dst: /usr/share/doc/vostok/contrib/}
