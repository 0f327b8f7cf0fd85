package records

import "slices"

// ListAll returns every relay that Suggest can return.
func (d *Directory) ListAll() []string { return slices.Clone(d.getListed()) }
