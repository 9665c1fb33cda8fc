# With a numeric subject, an order committed as another user

Script: `clients/numeric_subject_changes_author`. Found by a model's testing of the clients.

**How it showed.** A provider issued `"sub": 17` as a JSON number. User 17 saved an order, user 18 synced on that device, and the order's author was 18.

**Cause.** The node's JWT library converts such a number to text. Both SDKs read no subject from it, so all users shared one outbox.

**Fix.** The node rejects the token, since RFC 7519 requires a string. Reading numbers in the SDKs was rejected: the released ones would keep the bug,
and a number beyond 64 bits is rounded, so two users could share a subject.

**Cost.** A provider that issues numbers has to be configured for strings before the upgrade. The payload of a new OIDC token is parsed once more.

**Test.** `OidcTest.rejectsNumericSubject`.

A second model's testing reran the script and its control, and both pass.
