"""Every relative link in the repository's pages leads to a file, and to a heading in it."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PAGES = sorted(path for pages in ("*.md", "docs/*.md", "journal/*.md") for path in ROOT.glob(pages))


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def resolves(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in anchors(target))


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_resolve(page):
    links = re.findall(r"\]\(([^):]+)\)", re.sub(r"`[^`]*`", "", prose(page)))
    assert not [link for link in links if not resolves(page, link)]


def test_the_journal_s_index_lists_every_entry():
    index = ROOT / "journal" / "README.md"
    listed = {index.name, *re.findall(r"\]\(([^)/]+)\)", index.read_text())}
    assert listed == {page.name for page in index.parent.glob("*.md")}
