# The client's types stay aliases

`client.Entry`, `client.Receipt` and 14 other structs are aliases of internal types. `go doc` and pkg.go.dev print
`type Entry = change.Entry`, and no field.

| Option | Why not |
| --- | --- |
| Define them in `client` | The reader, the saver and the servers use them, and must not import `client`. Go converts between two structs only if their field types are identical, and `Outcome` has `[]Conflict`, `PublishedChange` has `[]PublishedOperation`. So each call and iterator would copy its results, and each JSON method would exist twice. |
| `type Entry change.Entry` | It prints no field either, and drops the methods. |
| Make `model/change` public | The wire codec, locators and header parsing would become API. `go doc client.Entry` would still print only the alias. |

Chosen: each alias's comment lists its fields as a struct. No type changes, so existing programs compile as before.
`TestAliasCommentsNameEveryField` fails when a struct gains or renames a field that its comment lacks. It does not check the fields' types.
