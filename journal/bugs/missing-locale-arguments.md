# Commands rejected UTF-8 arguments under a locale that is not installed

Found by a model's testing of the fix in `posix-locale-arguments.md`.

**How it showed.** With `LANG=de_DE.UTF-8` on a machine without that locale, as after `ssh`, `feed --path /Köln` exited with 2.

**Cause.** The launcher asked bash, which trusts the locale's name. The JVM falls back to ASCII if any category is missing.

**Fix.** The launcher asks `locale charmap`.

**Cost.** One more short process for each command, not timed.

**Test.** `TextEncodingTest.launcherDecodesUtf8ArgumentsIfTheLocaleIsNotInstalled`.
