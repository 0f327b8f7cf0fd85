# Public types that `go doc` can show

**Problem.** `client` and `relay` were about 80 aliases of internal types. `go doc ./client Message` printed
`type Message = chat.Message` and no field, and `go doc ./relay Server` no method. Each comment existed twice, and some had drifted apart.

A type can be defined in a public package only if all code that uses it is in that package or imports it. But `client.Open` must
import that code, and Go has no import cycles.

**`relay`** was a facade of one package, so that package took its place. This deleted 249 lines of aliases and wrappers, and
made the remaining operator commands public. Four report types of lower packages are still aliases.

**`client`** has its types in eight packages.

| Option | Result |
|---|---|
| Merge the packages into `client` | Real types, but no boundary would remain between the services of a device. |
| Define each struct twice, and convert | Go converts only structs with identical field types, so nested types and all events need hand-written copying. |
| A public leaf package, `client/types` (chosen) | One definition, no conversion, and a change of the API is a change in that directory. |

The names in `client` must stay, so they remain aliases, and `go doc` does not follow an alias. `internal/apigen` therefore generates
them, with each struct's definition in its comment. A test fails when that file is outdated.

The aliases that remained in `relay` hid their fields too, and so did the structs of lower packages that its results embed. The same
generator now writes `relay/aliases.go`. Five aliases in `client/types` have no fields to show: `Address`, `Fingerprint` and `DeviceID` are
strings, and `Network` and `Clock` are opaque. Their comments say so.
