# Text attachments were transcoded, and some file names lost

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A Windows-1251 CSV file was saved as UTF-8, or as U+FFFD under a wrong label. A name in
`filename*=iso-8859-1''`, or unquoted with a space, became `attachment`.

**Cause:** The MIME library converts every `text/*` part. `mime.ParseMediaType` decodes only UTF-8, and
refuses a whole field for one malformed parameter.

**Fix:** Only the message's own text and HTML are converted. Parameters are normalized one by one before the
standard parser reads them, and extended values are converted afterwards.

**Test:** `TestAttachmentKeepsItsBytesAndItsName`.

**Cost:** None.
