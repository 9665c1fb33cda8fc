# The app said untrue things about photos, and offered no way out of a full storage

P16 to P19. Found by a model, testing the web pages.

**How it showed.** A discard promised that a photo would not reach the office, which had it. A download was silent for 10 s, and then blamed the network while online. After "All committed", a new photo got the quota error for two days.
Refused photos had identical cards, a text file named `.jpg` committed, and a detail of several lines overlapped its label.

**Cause.** The texts ignored that refused content uploads, and the sync state. The SDKs keep a confirmed attachment until two base backups have passed, and had no call to release it.

**Fix.** The texts are true, an offline request fails at once, and the outbox shows its photos. A file needs the signature of an image. Both SDKs have `deleteStoredAttachments`.
The app offers it when a photo exceeds the quota, and then saves that photo, which it has kept in memory.

**Rejected or failed.** On paper: releasing the copies by itself would weaken the promise after a restore for every app. Decoding the image as the check would refuse a real HEIC photo in Chromium.

**Cost.** A rep who chooses that cannot upload those photos again after a restore that lacks them.

**Test.** `app.test.ts`: "a refused photo is on its card…", "a photo that cannot be downloaded…", "a detail of several lines…". `full-storage.test.ts`: "a rep makes room for a photo…", "a text file with the name of an image…".
`AttachmentOutboxTest.deletesOnlyStoredContentOnRequest`.
