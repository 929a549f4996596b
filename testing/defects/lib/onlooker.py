"""A reader that keeps looking while something ends."""
import time

from .script import in_background, need, wait_for


def seen_while(end, look):
    seen, is_over = [], False

    def keep_looking():
        while not is_over:
            seen.append(look())
    reader = in_background(keep_looking)
    need(wait_for(lambda: seen, 20), "the reader is not served")
    need(end(), "the end was refused")
    time.sleep(0.5)
    is_over = True
    reader.join()
    return seen
