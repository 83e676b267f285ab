package protocol

import "testing"

func BenchmarkSignTail(b *testing.B) {
	signer := NewTailSigner([]byte("key"), Replica{Node: 1, Boot: 2})
	b.ReportAllocs()
	for b.Loop() {
		signer.SignTail(3, 4, 5)
	}
}
