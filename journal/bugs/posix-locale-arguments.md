# Commands without a locale read other names than they were given

Script: `field/posix_locale_arguments`. Found by a model's testing of cases from public bug reports.

**How it showed.** Under cron, `feed --consumer erp --path /süd` printed no order and acknowledged past all three.
`devices revoke rep-süd` printed "Revoked" and revoked nobody.

**Cause.** In the POSIX locale the JVM decodes each byte above 127 as U+FFFD, and the commands accepted that.

**Fix.** The launcher uses `C.UTF-8` if the caller's locale has only ASCII. Any other locale stays, because its
arguments are in its encoding. `Main` rejects an argument with U+FFFD with exit code 2, before any command runs.

**Cost.** A name that really has U+FFFD cannot be typed as an argument. Its node ID and the API still reach it.

**Test.** `TextEncodingTest.launcherDecodesUtf8ArgumentsWithoutALocale`.
