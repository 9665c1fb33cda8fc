# Ambiguous input of the importer

## Problem

Three files were imported wrongly with exit code 0: UTF-8 under a `windows-1252` mapping stored
"KÃ¶ln", `02/01/96` became 2096, and a row labelled "Summe" became a product. Files in UTF-16, with
grouped digits or an extra column, and hierarchies with children before parents were refused.

## Options

| Input | Option | Result |
|---|---|---|
| Encoding | A statistical charset detector | Not tried: it guesses from a sample, and a wrong guess is again silent |
| | The byte order mark, through Commons IO. Refuse a file that the strict UTF-8 decoder accepts under another encoding | Chosen. It never selects an encoding by content. It costs one more pass, only with `"encoding"`, which ends at the first invalid byte |
| Two-digit years | A fixed pivot, or one relative to today | Wrong for birth dates or for due dates. The second also changes the plan between two runs |
| | `from YEAR` in the type | Chosen |
| Totals | More labels | Never complete |
| | Any row that equals the sum of those above | Refuses the rows 1, 2, 3 |
| | Sums, if the row also lacks a cell or a sum has three significant digits | Chosen, beside the labels. It misses a short sum in a full row with an unknown label. It also took a test's row with a null key and the price 3, after 1 and 2, for totals |
| Children first | Repeated passes over the file | One pass for each level |
| | Waiting rows in the temporary SQLite file, indexed by the parent's key | Chosen. The heap does not grow, and sorted input never touches the table |

## Artifacts of exporters

`="0012"`, a row of dashes, a final U+001A and direction marks each became a name, with exit code 0. An earlier fix had listed three invisible characters.
Keys now lose all control and format characters at their ends, by Unicode category. The joiners U+200C and U+200D stay, because a Malayalam word can end in one.
`ExporterArtifacts` removes what has one meaning, and refuses a key that can have two. Stripping every leading apostrophe was rejected: `'s-Hertogenbosch` is a city.
The plan of such a file changes, so `Planner.VERSION` is 5.
