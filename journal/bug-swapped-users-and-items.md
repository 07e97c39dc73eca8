# Users and items changed places

**Found by** an independent, model-run test of loading.

**How it showed.** A CSV file with the header `item,user,rating` was cut up by `split`. The later parts were read as user, item, value, and `--unknown-items add` showed users' addresses to every site.
And for a frame with pandas' columns 0 to 3, the positions 1, 2 and 3 were taken as names, which moved every role by one.

**Cause.** Each file's reading was chosen alone, and only named columns were compared. An option's number was tried as a name first.

**Fix.** A file without a header must agree in its positions with the load's other tables, and a header without known names must be the same in all parts of its width, since it may be a line of data.
Where order alone gave the roles, a file whose users are mostly known items, and whose items are not, is refused; that also covers a part that is loaded by itself.
A number that is one column's name and another's position needs `name:1` or `position:1`, unless another option is 0, which only a name can be. pandas' header `0,1,2,3` is no longer taken for data.

**Test.** `tests/inputs/test_one_reading.py`.

**Cost.** Some mixed loads need an option, or separate commands.
