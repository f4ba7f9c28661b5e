"""The docs agree with the command, and with each other."""

import re

from conftest import ROOT


def prose(page):
    return re.sub(r"^ *```.*?^ *```$", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page):
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)}


def test_the_reference_is_what_the_command_prints(empty_site):
    printed = empty_site.run("manual", "--markdown").stdout

    assert (ROOT / "docs" / "reference.md").read_text() == printed, (
        "run `build/bin/perdure manual --markdown > docs/reference.md`")


def test_the_readme_links_every_page():
    readme = (ROOT / "README.md").read_text()
    pages = ROOT.glob("docs/*.md")

    assert [page.name for page in pages if f"(docs/{page.name})" not in readme] == []


def test_every_link_leads_somewhere():
    broken = []
    for page in [ROOT / "README.md", *ROOT.glob("docs/**/*.md")]:
        for path, anchor in re.findall(r"\]\(([^)#:\s]*)(?:#([^)]*))?\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.name}: {path}#{anchor}")

    assert broken == []


def test_each_folder_uses_only_those_that_the_architecture_lists_before_it():
    table = (ROOT / "docs" / "architecture.md").read_text().partition("\n## Folders\n")[2]
    order = re.findall(r"`(\w+)`", "".join(re.findall(r"(?m)^\|[^|]*", table)))

    source, legacy = ROOT / "src", ROOT / "src" / "legacy"

    assert sorted([*order, "legacy"]) == sorted(folder.name for folder in source.iterdir())
    assert {folder.name for folder in legacy.iterdir()} <= set(order)
    for place, folder in enumerate(order):
        for file in [*(source / folder).rglob("*.*"), *(legacy / folder).rglob("*.*")]:
            used = re.findall(r'(?m)^(?:#include|import) "(?:legacy/)?(\w+)/', file.read_text())
            assert not set(used) & set(order[place + 1:]), file
