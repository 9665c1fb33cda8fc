# An S3 listing hid directories that had objects

Found by models, testing the archive and reading bug reports of similar systems, with the scripts `archive/versioned_bucket_looks_empty`,
`reports/restore_empty_list_page` and `assumptions/s3_empty_page_omits_attachments`.

**How it showed.** `restore` called a full archive empty, `backup` omitted attachments and exited with 0, and an erasure kept them.

**Cause.** A subdirectory was listed only if one request for one key returned that key. A page can be empty and have a continuation token.
SeaweedFS counts the delete markers of a versioned bucket against a page, and calls a page that they have shortened the last.

**Fix.** An empty answer is confirmed with the ordinary listing, which follows all pages and descends. In a versioned bucket, each listing also reads the versions.

**Failed attempt.** Following all pages was not enough. With 1,200 delete markers before 1,100 keys, SeaweedFS 4.18 listed none, and 302 with `start-after`, both times as the last page.
That would have hidden the newest manifests without an error. Its listing of versions is paged correctly.

**Cost.** Further requests for a directory that looks empty, and two listings in place of one in a versioned bucket. Amazon S3 was not tried.

**Tests.** `S3RepliesTest`, `S3ObjectStoreTest.listsObjectsBehindMoreDeleteMarkersThanOneReplyHolds`.
