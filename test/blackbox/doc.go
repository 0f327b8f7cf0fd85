// Package blackbox checks the documented guarantees from outside, under faults
// and load. It shares no code with the simulator: it drives real processes through
// the command line, the client package, SMTP, IMAP and HTTPS, records what they
// answer, and judges that history.
//
//	go test ./test/blackbox                                    # one seed
//	go test ./test/blackbox -v -timeout 1h -seed 100 -seeds 20 # more
//	go test ./test/blackbox -keep DIR                          # keep a failed run
//	go test ./test/blackbox -run Node -damage-count 20         # more damaged files
//	unshare -rm go test ./test/blackbox -run ThreeNodes -tmpfs # also full disks
//
// A seed fixes the population and the fault schedule, but not the interleaving.
// The harness needs Linux, where every address of 127.0.0.0/8 is loopback.
package blackbox
