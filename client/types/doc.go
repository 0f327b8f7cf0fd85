// Package types defines the data types of package client, which has an alias for
// each of its names. Programs import only package client.
//
// They have a package of their own because the packages that implement the client use
// them too. After a change, run "go generate ./client".
package types
