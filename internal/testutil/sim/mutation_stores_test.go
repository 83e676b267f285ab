package sim

var storeMutations = []mutation{
	{"a record that did not fit is never pulled again", "server/logserver/replica/oversized.go", "record.size <= maxBytes || ", ""},
}
