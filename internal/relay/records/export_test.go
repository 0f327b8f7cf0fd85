package records

// EncodeOperations and DecodeResults are for package records_test.
var EncodeOperations, DecodeResults = encodeOperations, decodeResults
