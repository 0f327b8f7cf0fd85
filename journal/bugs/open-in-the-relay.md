# An open bug of the relay

**Found by** independent testers (models). No fix was tried.

| Symptom | Cause | A possible fix | Test |
|---|---|---|---|
