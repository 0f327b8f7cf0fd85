package store

// migrateEligibility approves every contact who was seen. One who was seen only at the date of a
// card was imported no earlier than the creation of the account.
func migrateEligibility(tx *Tx) error {
	return tx.executeScript(`
ALTER TABLE contacts ADD COLUMN approved_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE contacts ADD COLUMN first_mail_at TEXT NOT NULL DEFAULT '';
ALTER TABLE contacts ADD COLUMN active_at INTEGER NOT NULL DEFAULT 0;
UPDATE contacts SET active_at = last_seen;
UPDATE contacts
SET last_seen = max(last_seen, coalesce((SELECT CAST(value AS TEXT) ->> '$.changes[0].time' FROM state WHERE name = 'account'), 0))
WHERE last_seen != 0 AND described_at = last_seen + 1;
UPDATE contacts SET approved_at = last_seen;` + withdrawLateApprovals)
}

// withdrawLateApprovals covers the contacts whom only their own mail since the last retirement of the locator has made
// seen, because it may have gone to an old address. Earlier releases counted such mail from a deleted contact,
// and on a sibling that had missed the retirement. The contact's next mail to a current address makes them eligible.
const withdrawLateApprovals = `
WITH account AS (SELECT CAST(value AS TEXT) AS body FROM state WHERE name = 'account'),
retirement AS (SELECT max(value ->> 'time') AS time FROM account, json_each(body, '$.changes') WHERE value ->> 'retires_locator'),
exchanges AS (
	SELECT contact, outgoing, stored_at FROM messages
	UNION ALL SELECT deliveries.contact, outgoing, stored_at FROM deliveries JOIN messages ON id = message
	UNION ALL SELECT member.value ->> 'fingerprint', 1, written_at
	FROM (SELECT group_id, max(stored_at) AS written_at FROM messages WHERE outgoing GROUP BY group_id)
		JOIN groups ON groups.id = group_id, json_each(CAST(groups.state AS TEXT), '$.members') AS member
	WHERE member.value ->> 'removed' IS NULL AND written_at >= max(1000 * (member.value ->> 'changed_at'), (SELECT time FROM retirement)))
UPDATE contacts SET approved_at = 0
WHERE last_seen > (SELECT time FROM retirement) AND described_at != active_at + 1
	AND (deleted_at != 0 OR name_revision = 0 AND (SELECT json_array_length(body, '$.devices') FROM account) > 1)
	AND fingerprint IN (
		SELECT fingerprint FROM exchanges JOIN contacts ON fingerprint = contact WHERE stored_at > deleted_at
		GROUP BY fingerprint HAVING NOT max(outgoing) AND min(stored_at) > (SELECT time FROM retirement));`
