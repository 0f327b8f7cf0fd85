# Packages

**Problem.** An operator needed Go, a clone and four commands as root, and `--version` printed `(devel)` for a build from an archive
or a linked worktree. No test ran the program outside the repository.

| Question | Options | Choice |
|---|---|---|
| The tool | GoReleaser also does archives, but nfpm is the only part of it that `tar` and `sha256sum` do not replace. | nfpm, as a Go tool. Its 78 modules are in `packaging/go.mod`, so that they cannot raise a version in the product. |
| The version | Go's pseudo-version is missing in a linked worktree, and `v1.2.4-0.TIME-COMMIT` names a release that does not exist. | `1.2.3+TIME.COMMIT` through the linker, which dpkg sorts between two releases |
| The test | Installing and purging on the machine itself leaves a user behind after a crash, and would restart or delete a real relay. CI has no container engine. | Overlays on `/etc`, `/usr` and `/var`, in a mount and PID namespace |
| Purge | Debian's convention deletes the data. | The data and the user stay, because mail cannot be replaced. |

The test runs the unit's command as the unit's user, but no systemd. So it covers neither the unit's sandbox nor the restart at an upgrade.
CI builds only its own platform: a cross-compilation with an empty cache took 5 CPU-minutes. Nothing has run the macOS or arm64 programs.
