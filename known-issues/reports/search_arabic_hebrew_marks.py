"""A search without vowel marks or hamza must find an Arabic or Hebrew title that has them, as it does for Latin accents.
--control stores the titles without the marks."""

from support import IS_CONTROL, compare_result, run_check

# By node name: the title, and the search.
TEXTS = {
    "latin": ("Cr\u00e8me", "creme"),
    "hamza": ("\u0623\u0631\u0632", "\u0627\u0631\u0632"),
    "harakat": ("\u0633\u064f\u0643\u064e\u0651\u0631", "\u0633\u0643\u0631"),
    "niqqud": ("\u05d7\u05b8\u05dc\u05b8\u05d1", "\u05d7\u05dc\u05d1"),
}


def check_search(workspace):
    cluster = workspace.start_cluster()
    cluster.commit_operations(
        {"op": "insert", "parent": "/", "name": "products"},
        *(
            {"op": "insert", "parent": "/products", "name": name, "fields": {"title": search if IS_CONTROL else title}}
            for name, (title, search) in TEXTS.items()
        ),
    )
    device = cluster.open_device("tablet")
    device.send_request("subscribe", paths=["/products"])
    if not device.send_request("sync")["complete"]:
        raise RuntimeError("the sync is incomplete")

    def find_names(search):
        reply = device.send_request("queryNodes", pattern="/products/*", search=search, searchFields=["title"])
        return [node["name"] for node in reply["nodes"]]

    return all([compare_result(f"the matches of {search!a}", [name], find_names(search)) for name, (_, search) in TEXTS.items()])


run_check(check_search)
