package relay

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

// The tables of each package, without the prefix "table" of their constants, by what a minimal relay has of them.
var (
	// copiedTableNames are those of copiedTables.
	copiedTableNames = map[string]string{
		"certificate": "Files",
		"federation":  "Marks",
		"identity":    "Seed",
		"mailbox":     "Arrivals",
		"queue":       "Banned Blocked",
		"shutdown":    "Fingerprints SenderKey Subscribers",
		"website":     "Documents",
	}
	// rebuiltTableNames are written by minimization.run or minimization.copyAccount.
	rebuiltTableNames = map[string]string{
		"account":  "Accounts AllRetired Counts",
		"drain":    "ActiveCount BacklogCount OverrideCount States Timers",
		"mailbox":  "Conversion Deduplication Devices FetchedIDs Headers Incarnation Messages Quarantine Validity",
		"movelink": "Redemptions",
		"shutdown": "State",
		"uptime":   "Reading",
		"witness":  "Witness",
	}
	// droppedTableNames serve new mail, sign-ups or the users of other relays, or are filled again at run time.
	droppedTableNames = map[string]string{
		"admission": "Invitations SignUpCounts SignUpMode",
		"drain":     "Bounces Format4UnconfirmedCount SliceRefusals",
		"holder":    "Active AnnouncementChunks AnnouncementContents AnnouncementCounts Expiry Uploads Versions",
		"imapd":     "StartUIDs",
		"importer":  "Cursors Files Unfinished",
		"mailbox":   "DeletedSlices Journal JournalBounds Relocations SourceUsage Sweep",
		"movelink":  "Arrivals Timers",
		"partner":   "Rows",
		"push":      "Pending Tokens",
		"queue": "Backlog CancelledForwards Deliveries Epochs Format2Ready Format2Retry Format4Claims Format4LocalDelivery Head Log Outages " +
			"Quarantine QuarantineProgress QuarantinePurges Receipts Retry SettleVersion Streams UpdateOwners Usage",
		"records":  "Listings Records Timers Usage",
		"relay":    "HealthProbe",
		"shutdown": "CandidateFingerprints Candidates Notified OtherAddresses PostponedLists Timers Unnotified",
	}
)

func TestEveryTableIsCopiedRebuiltOrDropped(t *testing.T) {
	var copied []store.Table
	owners := map[store.Table]string{}
	for constantName, table := range listTableConstants(t) {
		packageName, name, _ := strings.Cut(constantName, ".table")
		isListed := func(names map[string]string) bool { return slices.Contains(strings.Fields(names[packageName]), name) }
		if isListed(copiedTableNames) {
			copied = append(copied, table)
		} else if !isListed(rebuiltTableNames) && !isListed(droppedTableNames) {
			t.Errorf("decide whether a minimal relay needs %s, and add it to copiedTableNames, rebuiltTableNames or droppedTableNames", constantName)
		}
		if other, isTaken := owners[table]; isTaken {
			t.Errorf("%s and %s are both table %#x", other, constantName, table)
		}
		owners[table] = constantName
	}
	require.ElementsMatch(t, copiedTables, copied)
}

// storeImporter resolves only the store's package, which is all that a table constant refers to.
type storeImporter struct{ tables *types.Package }

func (i storeImporter) Import(path string) (*types.Package, error) {
	if !strings.HasSuffix(path, "/relay/store") {
		return nil, fs.ErrNotExist
	}
	return i.tables, nil
}

// listTableConstants returns the constants of type store.Table outside the store, by package and name.
func listTableConstants(t *testing.T) map[string]store.Table {
	fileSet := token.NewFileSet()
	checkFiles := func(pattern string, importer types.Importer) *types.Package {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		var files []*ast.File
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, file)
		}
		config := types.Config{Importer: importer, IgnoreFuncBodies: true, Error: func(error) {}}
		checked, _ := config.Check(pattern, fileSet, files, nil) // The other imports are missing.
		return checked
	}
	storePackage := checkFiles("../internal/relay/store/tables.go", nil)
	directories, err := filepath.Glob("../internal/relay/*")
	require.NoError(t, err)
	tables := map[string]store.Table{}
	for _, directory := range append(directories, ".") {
		checked := checkFiles(filepath.Join(directory, "*.go"), storeImporter{storePackage})
		for _, name := range checked.Scope().Names() {
			if value, isConstant := checked.Scope().Lookup(name).(*types.Const); isConstant && value.Type() == storePackage.Scope().Lookup("Table").Type() {
				number, _ := constant.Uint64Val(value.Val())
				tables[checked.Name()+"."+name] = store.Table(number)
			}
		}
	}
	return tables
}
