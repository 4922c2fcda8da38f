from contextlib import closing

import pytest

from exactring.cluster.network.certificates import create_credentials
from exactring.cluster.store.backend import StoreError
from exactring.cluster.store.store_url import PASSWORD_VARIABLE, USER_VARIABLE, open_backend
from exactring.errors import InputError
from tests.support.etcd_servers import EtcdServers, requires_etcd


@requires_etcd
@pytest.mark.slow
def test_a_user_logs_in_over_mutual_tls_and_renews_its_token(tmp_path, monkeypatch):
    credentials = tmp_path / "credentials"
    create_credentials(credentials)
    with EtcdServers(tmp_path / "etcd", credentials=credentials) as servers:
        servers.post(0, "auth/user/add", {"name": "root", "password": "secret"})
        servers.post(0, "auth/role/add", {"name": "root"})
        servers.post(0, "auth/user/grant", {"user": "root", "role": "root"})
        assert "error" not in servers.post(0, "auth/enable", {})

        def open_store():
            return closing(open_backend(servers.store_url, "run", credentials))

        with open_store() as backend, pytest.raises(StoreError, match="user name"):
            backend.read("key")
        monkeypatch.setenv(USER_VARIABLE, "root")
        monkeypatch.setenv(PASSWORD_VARIABLE, "incorrect")
        with open_store() as backend, pytest.raises(StoreError, match="authentication failed"):
            backend.read("key")
        monkeypatch.setenv(PASSWORD_VARIABLE, "secret")
        with open_store() as backend:
            assert backend.write_if("key", None, {"key": b"first"})
            backend._tokens[servers.client_urls[0]] = "expired.1"
            assert backend.write_if("key", b"first", {"key": b"second"})
            assert backend.read("key") == b"second"


def test_a_password_in_the_url_is_refused_and_not_printed():
    with pytest.raises(InputError, match=USER_VARIABLE) as error:
        open_backend("etcd://root:secret@127.0.0.1:2379", "run", None)
    assert "secret" not in str(error.value)
