package machine

import (
	"errors"
	"path/filepath"
	"sync"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// The signatures of the functions in sqlite3_vfs and sqlite3_io_methods. The
// library is C translated to Go: a pointer is a uintptr, and a function pointer
// is a Go function value stored as one.
type (
	openFunction     = func(tls *libc.TLS, vfs, name, file uintptr, flags int32, resultFlags uintptr) int32
	deleteFunction   = func(tls *libc.TLS, vfs, name uintptr, syncDirectory int32) int32
	closeFunction    = func(tls *libc.TLS, file uintptr) int32
	transferFunction = func(tls *libc.TLS, file, buffer uintptr, length int32, offset int64) int32
	syncFunction     = func(tls *libc.TLS, file uintptr, flags int32) int32
	mapFunction      = func(tls *libc.TLS, file uintptr, region, regionSize, extends int32, result uintptr) int32
	sizeFunction     = func(tls *libc.TLS, file, result uintptr) int32
)

// sqliteShim is global because SQLite's registry of file systems is, and its
// callbacks have no parameter for a receiver.
var sqliteShim struct {
	registration sync.Mutex
	// machine is nil in a test that only injects faults.
	machine  *Machine
	original *sqlite3.Tsqlite3_vfs
	files    sync.Map // sqlite3_file pointer to sqliteFile
	// faults has the argument isFailing of InjectSQLiteFaults, by directory.
	faults sync.Map
}

// SQLiteOperation is an operation on a file of a database.
type SQLiteOperation int

// The values of SQLiteOperation.
const (
	// SQLiteWrite fails as on a full disk.
	SQLiteWrite SQLiteOperation = iota
	// SQLiteMapIndex allocates the shared index of the write-ahead log, and fails as on a full disk.
	SQLiteMapIndex
	// SQLiteSync fails with an I/O error. What was written stays readable, as in the page cache.
	SQLiteSync
)

// InjectSQLiteFaults is for tests without a Machine. In the databases in directory that are opened
// afterwards, it fails each operation for which isFailing returns true.
func InjectSQLiteFaults(directory string, isFailing func(SQLiteOperation) bool) error {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	sqliteShim.faults.Store(directory, isFailing)
	return registerSQLiteShim()
}

func (f sqliteFile) isFailing(operation SQLiteOperation) bool {
	isFailing, found := sqliteShim.faults.Load(filepath.Dir(f.path))
	return found && isFailing.(func(SQLiteOperation) bool)(operation)
}

type sqliteFile struct {
	path     string
	original *sqlite3.Tsqlite3_io_methods
}

func reinterpret[To, From any](value From) To { return *(*To)(unsafe.Pointer(&value)) }

// allocateCopy returns a pointer to a copy of value, outside the Go heap.
func allocateCopy[Value any](tls *libc.TLS, value Value) uintptr {
	pointer := libc.Xmalloc(tls, libc.Tsize_t(unsafe.Sizeof(value)))
	*reinterpret[*Value](pointer) = value
	return pointer
}

// InstallSQLite puts every database that the process opens afterwards on the
// faulty disk. Call it while no database is open.
func (m *Machine) InstallSQLite() error {
	sqliteShim.machine = m
	return registerSQLiteShim()
}

func registerSQLiteShim() error {
	sqliteShim.registration.Lock()
	defer sqliteShim.registration.Unlock()
	if sqliteShim.original != nil {
		return nil
	}
	tls := libc.NewTLS()
	defer tls.Close()
	name, err := libc.CString("vostok-faults")
	if err != nil {
		return err
	}
	sqliteShim.original = reinterpret[*sqlite3.Tsqlite3_vfs](sqlite3.Xsqlite3_vfs_find(tls, 0))
	shim := *sqliteShim.original
	shim.FzName, shim.FxOpen, shim.FxDelete = name, reinterpret[uintptr](openSQLiteFile), reinterpret[uintptr](deleteSQLiteFile)
	if sqlite3.Xsqlite3_vfs_register(tls, allocateCopy(tls, shim), 1) != sqlite3.SQLITE_OK {
		return errors.New("register the faulty SQLite file system")
	}
	return nil
}

func openSQLiteFile(tls *libc.TLS, vfs, name, file uintptr, flags int32, resultFlags uintptr) int32 {
	code := reinterpret[openFunction](sqliteShim.original.FxOpen)(tls, vfs, name, file, flags, resultFlags)
	if code != sqlite3.SQLITE_OK || name == 0 { // A file without a name is temporary.
		return code
	}
	methods := &reinterpret[*sqlite3.Tsqlite3_file](file).FpMethods
	opened := sqliteFile{libc.GoString(name), reinterpret[*sqlite3.Tsqlite3_io_methods](*methods)}
	sqliteShim.files.Store(file, opened)
	shim := *opened.original
	shim.FxWrite, shim.FxSync, shim.FxClose = reinterpret[uintptr](writeSQLiteFile), reinterpret[uintptr](syncSQLiteFile), reinterpret[uintptr](closeSQLiteFile)
	if shim.FxShmMap != 0 {
		shim.FxShmMap = reinterpret[uintptr](mapSQLiteIndex)
	}
	*methods = allocateCopy(tls, shim)
	return code
}

func findSQLiteFile(file uintptr) sqliteFile {
	opened, _ := sqliteShim.files.Load(file)
	return opened.(sqliteFile)
}

func closeSQLiteFile(tls *libc.TLS, file uintptr) int32 {
	opened := findSQLiteFile(file)
	sqliteShim.files.Delete(file)
	defer libc.Xfree(tls, reinterpret[*sqlite3.Tsqlite3_file](file).FpMethods)
	return reinterpret[closeFunction](opened.original.FxClose)(tls, file)
}

func deleteSQLiteFile(tls *libc.TLS, vfs, name uintptr, syncDirectory int32) int32 {
	if sqliteShim.machine != nil && sqliteShim.machine.discardUndo(libc.GoString(name)) != nil {
		return sqlite3.SQLITE_IOERR_DELETE
	}
	return reinterpret[deleteFunction](sqliteShim.original.FxDelete)(tls, vfs, name, syncDirectory)
}

func writeSQLiteFile(tls *libc.TLS, file, buffer uintptr, length int32, offset int64) int32 {
	opened := findSQLiteFile(file)
	if opened.isFailing(SQLiteWrite) || sqliteShim.machine != nil && sqliteShim.machine.isDiskFull() {
		return sqlite3.SQLITE_FULL
	}
	if sqliteShim.machine != nil {
		if code := opened.saveReplacedData(tls, file, length, offset); code != sqlite3.SQLITE_OK {
			return code
		}
	}
	return reinterpret[transferFunction](opened.original.FxWrite)(tls, file, buffer, length, offset)
}

// saveReplacedData reads through SQLite's own descriptor, because closing a
// second one would release the process's locks on the file.
func (f sqliteFile) saveReplacedData(tls *libc.TLS, file uintptr, length int32, offset int64) int32 {
	scratch := libc.Xmalloc(tls, libc.Tsize_t(max(length, 8)))
	defer libc.Xfree(tls, scratch)
	if code := reinterpret[sizeFunction](f.original.FxFileSize)(tls, file, scratch); code != sqlite3.SQLITE_OK {
		return code
	}
	entry := undoEntry{Path: f.path, Size: *reinterpret[*int64](scratch), Offset: offset}
	if replacedLength := min(int64(length), entry.Size-offset); replacedLength > 0 {
		if code := reinterpret[transferFunction](f.original.FxRead)(tls, file, scratch, int32(replacedLength), offset); code != sqlite3.SQLITE_OK {
			return code
		}
		entry.Data = libc.GoBytes(scratch, int(replacedLength))
	}
	if sqliteShim.machine.appendUndo(entry) != nil {
		return sqlite3.SQLITE_IOERR_WRITE
	}
	return sqlite3.SQLITE_OK
}

func mapSQLiteIndex(tls *libc.TLS, file uintptr, region, regionSize, extends int32, result uintptr) int32 {
	opened := findSQLiteFile(file)
	if opened.isFailing(SQLiteMapIndex) {
		return sqlite3.SQLITE_IOERR_SHMSIZE
	}
	return reinterpret[mapFunction](opened.original.FxShmMap)(tls, file, region, regionSize, extends, result)
}

// syncSQLiteFile skips the system call on a Machine: only the simulated power failure can happen.
func syncSQLiteFile(tls *libc.TLS, file uintptr, flags int32) int32 {
	opened := findSQLiteFile(file)
	if opened.isFailing(SQLiteSync) {
		return sqlite3.SQLITE_IOERR_FSYNC
	}
	if sqliteShim.machine == nil {
		return reinterpret[syncFunction](opened.original.FxSync)(tls, file, flags)
	}
	sqliteShim.machine.delaySync()
	if sqliteShim.machine.discardUndo(opened.path) != nil {
		return sqlite3.SQLITE_IOERR_FSYNC
	}
	return sqlite3.SQLITE_OK
}
