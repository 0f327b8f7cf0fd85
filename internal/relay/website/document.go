package website

import (
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"sync"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/textfile"
)

const (
	tableDocuments   = store.TableRelay + 12 // name -> text
	maxDocumentBytes = 64 << 10
)

//go:embed document.html
var documentText string

// document is a page that the operator writes.
type document struct{ Name, Title string }

var documents = []document{{"contact", "Contact"}, {"privacy", "Privacy"}}

func buildDocumentKey(name string) store.Key { return store.NewKey(tableDocuments).AppendString(name) }

// SetDocument publishes plain text as the page "contact" or "privacy". Empty
// text removes the page.
func SetDocument(ctx context.Context, database *store.Store, name string, content []byte) error {
	text, err := textfile.Normalize(content)
	switch {
	case !slices.ContainsFunc(documents, func(known document) bool { return known.Name == name }):
		return fmt.Errorf("the page is %q, expected contact or privacy", name)
	case len(text) > maxDocumentBytes:
		return fmt.Errorf("the page has %d bytes, expected at most %d", len(text), maxDocumentBytes)
	case err != nil:
		return fmt.Errorf("%s page: %w", name, err)
	}
	return database.Update(ctx, func(tx *store.Tx) error {
		if text == "" {
			tx.Delete(buildDocumentKey(name))
		} else {
			tx.Set(buildDocumentKey(name), store.NewEncoder(1).PutString(text).Bytes())
		}
		return nil
	})
}

// readDocument returns "" for a page that is not published.
func readDocument(ctx context.Context, database *store.Store, name string) (text string, err error) {
	err = database.ViewLocal(ctx, func(reader store.Reader) error {
		value, found, err := reader.Get(buildDocumentKey(name))
		if !found {
			return err
		}
		row := store.NewDecoder(value, 1)
		text = row.ReadString()
		return row.Finish()
	})
	return text, err
}

// listDocuments omits the pages that are not published or cannot be read.
func listDocuments(ctx context.Context, database *store.Store) []document {
	return slices.DeleteFunc(slices.Clone(documents), func(page document) bool {
		text, _ := readDocument(ctx, database, page.Name)
		return text == ""
	})
}

func handleDocuments(mux *http.ServeMux, options Options) {
	getPage := sync.OnceValue(func() *template.Template { return ParsePage(documentText) })
	for _, page := range documents {
		mux.HandleFunc("GET /"+page.Name, func(writer http.ResponseWriter, request *http.Request) {
			switch text, err := readDocument(request.Context(), options.Store, page.Name); {
			case err != nil:
				writeContent(writer, options.Logger, "", nil, err)
			case text == "":
				http.NotFound(writer, request)
			default:
				WritePage(writer, options.Logger, getPage(), map[string]string{"Domain": options.Domain, "Title": page.Title, "Text": text})
			}
		})
	}
}
