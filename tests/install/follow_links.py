"""follow_links.py FOLDER: checks that each relative link of its Markdown and HTML pages leads to a file, and that a
link to a Markdown heading finds it."""

import re
import sys
from pathlib import Path


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def links_in(page):
    if page.suffix == ".html":
        return re.findall(r'<[^<>]* (?:href|src)="([^"]*)"', page.read_text())
    return re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))


def anchors_in(page):
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors_in(target))


pages = [page for page in Path(sys.argv[1]).rglob("*") if page.suffix in (".md", ".html")]
links = [(page, link) for page in pages for link in links_in(page) if not re.match(r"\w+:", link)]
broken = [f"{page}: {link}" for page, link in links if not leads_somewhere(page, link)]
print(*broken, f"{len(broken)} of {len(links)} links are broken", sep="\n")
sys.exit(bool(broken or not links))
