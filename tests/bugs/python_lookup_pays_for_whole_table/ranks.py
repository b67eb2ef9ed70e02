"""Honest keys hash their number in a vocabulary that they share. They look it up by `[]`, or by `get` if argv[1] says so."""
import dataclasses, sys
import sennit

@dataclasses.dataclass
class Word:
    text: str
    vocabulary: dict
    def __hash__(self): return self.vocabulary.get(self.text) if sys.argv[1] == "get" else self.vocabulary[self.text]

vocabulary = {f"w{at}": at for at in range(5000)}
with sennit.join() as job:
    job.all_gather([vocabulary, [{Word(text, vocabulary)} for text in list(vocabulary)[:1000]]])
