# What a heal costs beside 0.7.0

`stemma bench heal` ran with its defaults, on four cores of a machine whose other cores and disk were busy. The builds took turns. The new build has all the changes since 0.7.0, not only those to healing.

| Run | Build | Heal, s | Write p99 in the calm and healing, ms | Query p99 in the calm and healing, ms |
|---|---|---|---|---|
| 1 | 0.7.0 | 0.68 | 17, 12 | 9.7, 8.0 |
| 1 | New | 0.86 | 9.7, 11 | 6.3, 9.1 |
| 2 | 0.7.0 | 0.78 | 36, 16 | 20, 11 |
| 2 | New | 1.28 | 48, 67 | 23, 28 |
| 3 | 0.7.0 | 0.62 | 32, 26 | 24, 11 |
| 3 | New | 0.76 | 6.5, 27 | 4.8, 11 |

The heal was slower in every pair, by 0.14 to 0.50 s. The cause was not traced. Every request was served, and every run proved all 43,854,000 rows.

The calm p99s vary sevenfold between runs of one build, so the p99s show little. The new build missed the target of twice the calm's in two runs, once while the node was away and once while it healed. 0.7.0 missed it in none.
