# Matches and groups of regular expressions

RE2/J and the JDK prefer the first alternative, and apply greediness to each quantifier. PostgreSQL gives the whole pattern one
greediness, and then gives each part its longest or shortest text. So `\s*<.*?>` and `(a|ab)(c|bcd)(d*)` returned other text without an error.

| Option | Outcome |
|---|---|
| Refuse patterns with mixed quantifiers, or with groups beside alternatives | Not built: ordinary patterns, such as that of a URL's host, have them |
| Replace the libraries | Not built: they are right for repetitions of single characters that are all greedy or all lazy |
| Let the libraries find the start, and choose the end and the groups with automata of the pattern's parts | Chosen |

Each comparison with PostgreSQL 18 used 1,500 random patterns, with 12 strings each. The first found 4 differences, because a textual test
took `{2}?` for a lazy quantifier; the syntax tree now decides. A later one found that the JDK ends a counted repetition at an empty iteration.
The JDK was searching such patterns only for word boundaries outside ASCII, so the automata now do that too, without a step budget.

A search is linear. Choosing the groups of a repeated group can be quadratic in the match's length, and can be canceled. The cost for a URL's host is in [sql-cliffs.md](sql-cliffs.md).
