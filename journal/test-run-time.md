# The time of a test run

**Problem.** `bin/test` took 17 min 52 s at c25ce429 on 32 cores, but only 128 CPU-minutes, so it used a quarter of the machine. Other builds ran beside this profile.

| Part | Seconds |
|---|--:|
| Installing the tools, and the format check | 85 |
| The modules, each compiled only after the tests of the one before | 298 |
| `wharf-tests`, in four JVMs | 689 |
| Of that, `ReproductionsTest`: 79 scripts, three at a time | 672 |
| The sum of its other classes | 1,796 |

**Decision.** Build once without tests, and then run the modules' tests and `wharf-tests` in two Maven processes, with seven JVMs and six scripts at a time on 32 cores.
Maven's parallel builder cannot do that in one process, because a module waits for the whole build of its dependencies.
The profile `prebuilt` keeps both processes from writing classes.

Calling `jar:test-jar surefire:test` without a phase was rejected untried: it would give each module a second jar that the launcher's pattern matches.

`--quick` selects by two JUnit tags, so a new test is in it by default. The SQL scripts run on Wharf and on PostgreSQL as separate tests, so that it includes the former.
Its first run took 4 min 52 s on 16 cores that other builds shared.
