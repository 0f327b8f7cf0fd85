//go:build !linux

package main

import "log"

func main() { log.Fatal("peer: the benchmark needs Linux") }
