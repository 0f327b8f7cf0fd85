// Command peer compares Vostok with Postfix and Dovecot on the updates of one
// scenario, in deliveries per CPU-second. Start it with run.sh;
// docs/performance.md describes the method.
package main
