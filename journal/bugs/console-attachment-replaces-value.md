# The console replaced a value with a file that it had not stored

C17, C23. Found by a model, testing the web pages.

**How it showed.** A file that was attached as `phone` replaced the number without a question. After a cut upload, the field named a file that nobody could open. A saved PDF had no extension.

**Cause.** The form read nothing first, and the server accepts content only for a stored transaction that writes its value. An attachment has no media type.

**Fix.** The form reads the latest value, asks, and commits with that snapshot as its `base`. If the value is a text, a first transaction attaches the file and writes the text back, which admits the upload
and changes no value. A second one follows the upload. The first bytes give the extension of a PDF or an image.

**Rejected or failed.** Writing the old value back after a failure, on paper: a cut link or a closed tab cannot send that.

**Cost.** One more transaction for a replacement. A cut upload to a field that was absent, or held a number or a reference, still leaves a value without content, with an error. So does `attachments put`, which a repetition completes.

**Test.** `console.test.ts`: "an attachment replaces a value after a confirmation, and only once it is stored".
