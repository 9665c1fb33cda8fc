# An erasure across the upgrade drops a clearing from the feed

- **Found by:** a model that tested the changed erasures on real processes of both releases.
- **How it shows:** release 0.4.0 begins to erase a field that is already cleared, and 0.5.0 rewrites the history. The feed then lacks the clearing, and a consumer that is behind keeps the value.
- **Open:** the new form of an erased operation has caused it, and no fix has been tried. The changelog says to let the step `history` finish before the upgrade, which was not run. CI builds no earlier release, so it has no test.
