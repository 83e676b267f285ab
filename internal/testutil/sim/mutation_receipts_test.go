package sim

func init() {
	mutations = append(mutations,
		mutation{"a query ignores its epoch", "access/save/coordinator/lookup.go", "case state.Epoch == l.Epoch:", "case true:"})
}
