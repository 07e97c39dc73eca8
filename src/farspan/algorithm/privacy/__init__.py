"""A job that any site wants private. docs/privacy.md has the mechanism and its proof.

The guarantee rests on two modules alone. `bounded` makes sums to which one row adds no more than
a public bound, and `release` is the only way in which they leave a site. All others work on
released values, so their faults can cost accuracy, but no privacy.
"""
