// Package cluster tests a three-node relay through the vostok binary, with a
// one-node relay as its peer.
//
// To run the same workload on four machines a, b, c and d, build "go test -c ./test/cluster":
//
//	VOSTOK_CLUSTER_HOSTS=a,b,c,d VOSTOK_CLUSTER_DIR=$PWD/net ./cluster.test -test.run WriteDirectories
//	# Copy net to each machine. On machine N:
//	vostok relay run --dir net/machineN --network net/network.json
//	# On d, while you inject faults into a, b and c:
//	VOSTOK_CLUSTER_NETWORK=net/network.json VOSTOK_CLUSTER_DURATION=3m ./cluster.test -test.run RemoteRelay -test.v
package cluster
