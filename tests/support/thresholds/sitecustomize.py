"""With this directory on PYTHONPATH, a process has the constants of LOWERED_THRESHOLDS (JSON).

The assignment is replaced before the module runs, so derived and imported constants follow it.
"""

import ast
import json
import os
import sys
from importlib.machinery import PathFinder, SourceFileLoader

VALUES_BY_MODULE = {}
for qualified_name, value in json.loads(os.environ["LOWERED_THRESHOLDS"]).items():
    module_name, _, constant_name = f"exactring.{qualified_name}".rpartition(".")
    VALUES_BY_MODULE.setdefault(module_name, {})[constant_name] = value


class LoweringLoader(SourceFileLoader):
    def get_code(self, fullname):
        tree, values = ast.parse(self.get_source(fullname)), dict(VALUES_BY_MODULE[fullname])
        for node in tree.body:
            match node:
                case ast.Assign(targets=[ast.Name(id=name)]) if name in values:
                    node.value = ast.copy_location(ast.Constant(values.pop(name)), node.value)
        assert not values, f"{fullname} does not assign {list(values)}"
        return compile(tree, self.path, "exec")


class LoweringFinder(PathFinder):
    @classmethod
    def find_spec(cls, fullname, path=None, target=None):
        if fullname not in VALUES_BY_MODULE:
            return None
        spec = super().find_spec(fullname, path, target)
        spec.loader = LoweringLoader(fullname, spec.origin)
        return spec


sys.meta_path.insert(0, LoweringFinder)
