# A restore failed on a slow link

Found by a model's testing of the backup area, with the script `backup/slow_link_restore_fails`.

**How it showed.** At 4 Mbit/s it sent 58 MB for a backup of 16 MB, and timed out.

**Cause.** A page in transit met the idle timeout of 3 s.

**Fix.** `ServerClient` allows each request the time that its size takes at 16 KB/s.

**Cost.** A node that hangs during a large request is noticed that much later.

**Test.** `SlowUploadTest`.
