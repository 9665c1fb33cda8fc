# An empty list of search fields differed between the SDKs

Found by a model's reading of the SDKs.

With `searchFields: []`, a TypeScript search matched nothing, because only an absent list got the default.
It now searches the `orderBy` field, as Java does. No cost is known.

The test is "an index follows local changes, downloads, a reset, restarts and a damaged record" in `query.test.ts`.
