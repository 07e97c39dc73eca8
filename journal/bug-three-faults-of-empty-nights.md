# Three faults of nights without files

**Found by** independent tests of loads and of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| With `export-NIGHT.log` beside the nights' folders, an empty night exited with 2, unsealed. | Any name with the night in it was a sign of another layout. | Beside other nights' folders, a `.log`, `.out` or `.err` file is none. Without them, it may be the export. |
| In a window, a night a year ahead was sealed, so that night's job would not wait for its files. | Only a load's day was checked. | The site checks the day of an empty night in the same way. |
| A night whose files were removed kept its rows without saying so. | That is meant, since people move loaded files away and then run the command again for its job. | The rows stay. The command says so, and how to take them back. |

**Test.** `tests/inputs/test_nightly.py`.

**Cost.** An empty night makes up to four more requests.
