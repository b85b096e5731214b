# Sequential names, an atomic add, and times
