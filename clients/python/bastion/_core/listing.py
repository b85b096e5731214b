"""Listings that come as edits of a version that the client has."""

from . import messages


def edit(known: list[messages.DirEntry], edits: list[messages.ListingEdit]) -> list[messages.DirEntry] | None:
    """Return a copy of a listing with the edits applied, or None if they do not fit it."""
    entries = known.copy()
    for e in edits:
        if e.at + e.remove > len(entries):
            return None
        entries[e.at : e.at + e.remove] = e.insert
    return entries
