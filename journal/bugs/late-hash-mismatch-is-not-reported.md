# A hash mismatch that is found between two requests is not reported

**Found by** `AttachmentTest.jsonApiResumesAndChecksAnUpload`, which failed once on a loaded machine.

**Effect.** The last part of an upload waits 1.5 s for the check of its hash, and the client then asks again. If the check failed between two requests, the next one got `incomplete` at offset 0 without the error.
A client with wrong content would upload it again without learning why.

**Cause.** A node kept only the success of a check for the next request.

**Fix.** `HashChecks` keeps a failure too, until a request has reported it, new content arrives or 30 s have passed. A request to another node still gets only the offset. No cost was measured.

**Test.** `HashChecksTest`.
